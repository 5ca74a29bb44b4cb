package node

import (
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// In a cluster without an incarnation, nothing in the logs links a shard to the others of its init. So each node
// stores the history in which the shards of its peers have had a leader, and reports it back to them.

// historyReport is the payload of transport.ChannelHistories.
type historyReport struct {
	// sender is unknown while the sender has no leader. receiver is what it has stored for the receiver's shard.
	sender, receiver identity.History
}

// shardHistories stores the histories of the other shards, and collects what they have stored for this one.
type shardHistories struct {
	node *node
	file *recordFile
	// stored is indexed by shard.
	stored []identity.History
}

func (n *node) openShardHistories(own identity.History) *shardHistories {
	s := &shardHistories{
		node: n, file: n.newRecordFile(filepath.Join(n.options.DataDirectory, storage.ShardHistoriesName)),
		stored: make([]identity.History, n.options.Cluster.GetInitialShardCount()),
	}
	s.file.loadContent(func(data []byte) error {
		stored, err := identityfile.DecodeRecord(data, func(reader *wire.Reader) (histories []identity.History) {
			for reader.Len() > 0 && reader.Err() == nil {
				histories = append(histories, identity.ReadHistory(reader))
			}
			return histories
		})
		// The file may have outlasted the log beside which it was written.
		if err == nil && n.self.Shard < len(stored) && own.IsKnown && !own.HasOtherIncarnation(stored[n.self.Shard]) {
			s.stored = stored
		}
		return err
	})
	return s
}

func (s *shardHistories) getStored(shard int) identity.History {
	if shard >= len(s.stored) {
		return identity.History{}
	}
	return s.stored[shard]
}

func (s *shardHistories) sendReport(id raft.NodeID) {
	n, tracker := s.node, s.node.historyTracker
	peer, found := n.members.view.Load().FindNode(id)
	if !found || peer.Shard == n.self.Shard || !tracker.own.IsKnown || tracker.own.Incarnation != 0 {
		return
	}
	report := historyReport{receiver: s.getStored(peer.Shard)}
	if tracker.hasLeader {
		report.sender = tracker.own.History
	}
	n.network.sendGossip(id, transport.ChannelHistories, identity.AppendHistory(identity.AppendHistory(nil, report.sender), report.receiver))
}

func (s *shardHistories) sendReports() {
	for id := range s.node.network.connectionTimes {
		s.sendReport(id)
	}
}

func (s *shardHistories) receiveReport(id raft.NodeID, payload []byte) error {
	n, tracker, reader := s.node, s.node.historyTracker, wire.NewReader(payload)
	report := historyReport{identity.ReadHistory(&reader), identity.ReadHistory(&reader)}
	peer, found := n.members.view.Load().FindNode(id)
	if err := reader.Finish(); err != nil || !found || peer.Shard == n.self.Shard || !tracker.own.IsKnown {
		return err
	}
	_, hasReported := tracker.evidence.Reports[id]
	tracker.evidence.Reports[id] = report.receiver
	if merged := s.getStored(peer.Shard).MergeHistory(report.sender); merged != s.getStored(peer.Shard) {
		for len(s.stored) < n.members.view.Load().ShardCount {
			s.stored = append(s.stored, identity.History{})
		}
		s.stored[peer.Shard], s.stored[n.self.Shard] = merged, tracker.own.History
		s.storeHistories()
		s.sendReports()
	} else if !hasReported {
		// The peer may have been empty when this node last reported.
		s.sendReport(id)
	}
	if report.receiver.IsKnown && !report.receiver.ContradictsHistory(tracker.own.History) {
		n.replica.ConfirmOrigin()
	}
	tracker.updateSuspension()
	return nil
}

func (s *shardHistories) storeHistories() {
	var fields []byte
	for _, history := range s.stored {
		fields = identity.AppendHistory(fields, history)
	}
	s.file.storeContent(identityfile.EncodeRecord(fields))
}
