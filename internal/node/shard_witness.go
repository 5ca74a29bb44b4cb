package node

import (
	"fmt"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// In a cluster without an origin ID, nothing in the logs links a shard to the others of its init. So each node
// stores the history in which the shards of its peers have had a leader, and reports it back to them.

// witnessReport is the payload of transport.ChannelWitness.
type witnessReport struct {
	// sender is unknown while the sender has no leader. receiver is what it has stored for the receiver's shard.
	sender, receiver shardHistory
}

// shardWitness stores the histories of the other shards, and collects what they have stored for this one.
type shardWitness struct {
	node *node
	file *recordFile
	// stored is indexed by shard.
	stored []shardHistory
	// reported holds the last witnessReport.receiver of each peer of another shard, and the history of each
	// peer of this one. Like peerOrigins, it outlasts the connection.
	reported map[raft.NodeID]reportedHistory
}

type reportedHistory struct {
	peer    peerOrigin
	history shardHistory
}

func (n *node) openShardWitness(own shardHistory) *shardWitness {
	w := &shardWitness{
		node: n, file: n.newRecordFile(filepath.Join(n.options.DataDirectory, storage.ShardHistoriesName)),
		stored: make([]shardHistory, n.options.Cluster.ShardCount), reported: map[raft.NodeID]reportedHistory{},
	}
	w.file.loadContent(func(data []byte) error {
		stored, err := decodeRecord(data, func(reader *wire.Reader) (histories []shardHistory) {
			for range w.stored {
				histories = append(histories, readShardHistory(reader))
			}
			return histories
		})
		// The file may have outlasted the log beside which it was written.
		if err == nil && own.isKnown && !own.hasOtherInit(stored[n.self.Shard]) {
			w.stored = stored
		}
		return err
	})
	return w
}

// mergeHistory returns what a witness of h stores once the shard has had a leader in next. Only a restore or recover
// replaces a history. A restore into empty nodes has no init record, and succeeds the stored one.
func (h shardHistory) mergeHistory(next shardHistory) shardHistory {
	switch {
	case !h.isKnown || next.epoch > h.epoch && next.initRecordHash != 0:
		return next
	case next.epoch == h.epoch && h.initRecordHash == 0:
		h.initRecordHash = next.initRecordHash
	}
	h.epoch = max(h.epoch, next.epoch)
	return h
}

// contradicts reports whether a witness of h knows another init than that of own, or a later epoch.
func (h shardHistory) contradicts(own shardHistory) bool {
	return h.hasOtherInit(own) || h.epoch > own.epoch
}

func (w *shardWitness) sendReport(id raft.NodeID) {
	n, guard := w.node, w.node.historyGuard
	peer, found := n.members.view.Load().FindNode(id)
	if !found || peer.Shard == n.self.Shard || !guard.own.isKnown || guard.own.origin != 0 {
		return
	}
	report := witnessReport{receiver: w.stored[peer.Shard]}
	if guard.hasLeader {
		report.sender = guard.own
	}
	n.network.sendGossip(id, transport.ChannelWitness, appendShardHistory(appendShardHistory(nil, report.sender), report.receiver))
}

func (w *shardWitness) sendReports() {
	for id := range w.node.network.connectionTimes {
		w.sendReport(id)
	}
}

func (w *shardWitness) receiveReport(id raft.NodeID, payload []byte) error {
	n, guard, reader := w.node, w.node.historyGuard, wire.NewReader(payload)
	report := witnessReport{readShardHistory(&reader), readShardHistory(&reader)}
	peer, found := n.members.view.Load().FindNode(id)
	if err := reader.Finish(); err != nil || !found || peer.Shard == n.self.Shard || !guard.own.isKnown {
		return err
	}
	_, hasReported := w.reported[id]
	w.reported[id] = reportedHistory{n.network.peerOrigins[id], report.receiver}
	if merged := w.stored[peer.Shard].mergeHistory(report.sender); merged != w.stored[peer.Shard] {
		w.stored[peer.Shard], w.stored[n.self.Shard] = merged, guard.own
		w.storeHistories()
		w.sendReports()
	} else if !hasReported {
		// The peer may have been empty when this node last reported.
		w.sendReport(id)
	}
	if report.receiver.isKnown && !report.receiver.contradicts(guard.own) {
		n.replica.ConfirmOrigin()
	}
	guard.updateSuspension()
	return nil
}

func (w *shardWitness) storeHistories() {
	var fields []byte
	for _, history := range w.stored {
		fields = appendShardHistory(fields, history)
	}
	w.file.storeContent(encodeRecord(fields))
}

// checkHistory returns raft.ErrForeignHistory if a witness knows a later epoch of the init record of own, which no
// foreign node could, or if the peers that contradict own outweigh the others.
func (w *shardWitness) checkHistory(own shardHistory, self peerOrigin, quorum int) error {
	var agreeing, contradicting []peerOrigin
	for _, report := range w.reported {
		switch history, isMember := report.history, report.peer.shard == self.shard; {
		case !history.isKnown:
		case !history.contradicts(own):
			agreeing = append(agreeing, report.peer)
		case history.initRecordHash == own.initRecordHash && own.initRecordHash != 0:
			return raft.DescribeLaterLeaderEpoch(history.epoch, own.epoch)
		case isMember || history.epoch >= own.epoch || w.hasMemberWithInitRecord(self.shard, history.initRecordHash):
			// Otherwise the operator may have chosen this data since, with a recover.
			contradicting = append(contradicting, report.peer)
		}
	}
	if !isOutweighed(self, agreeing, contradicting, quorum) {
		return nil
	}
	return fmt.Errorf("%w: the other shards know this one with another init record than %v or a later epoch than %d, so the data is from another init or restore: "+
		"start the node on its own directory or an empty one", raft.ErrForeignHistory, own.initRecordHash, own.epoch)
}

func (w *shardWitness) hasMemberWithInitRecord(shard int, hash raft.HistoryID) bool {
	for _, report := range w.reported {
		if report.peer.shard == shard && report.history.initRecordHash == hash {
			return true
		}
	}
	return false
}
