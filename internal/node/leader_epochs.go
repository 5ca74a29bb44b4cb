package node

import (
	"path/filepath"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// epochRecord holds, by shard, the newest epoch that has had a leader in the cluster of origin.
type epochRecord struct {
	origin raft.HistoryID
	epochs []raft.Epoch
}

func encodeEpochRecord(record epochRecord) []byte {
	fields := wire.AppendUint(wire.AppendUint(nil, record.origin), len(record.epochs))
	for _, epoch := range record.epochs {
		fields = wire.AppendUint(fields, epoch)
	}
	return identityfile.EncodeRecord(fields)
}

func decodeEpochRecord(data []byte, minShardCount int) (epochRecord, error) {
	return identityfile.DecodeRecord(data, func(reader *wire.Reader) epochRecord {
		record := epochRecord{origin: raft.HistoryID(reader.ReadUint())}
		for range reader.ReadCount(1) {
			record.epochs = append(record.epochs, raft.Epoch(reader.ReadUint()))
		}
		if len(record.epochs) < minShardCount {
			reader.Fail("shard count is %d, expected at least %d", len(record.epochs), minShardCount)
		}
		return record
	})
}

// epochStore persists the epochs of the leader hints. After a restart of the whole cluster, they are
// evidence against a shard that has started on its directories from before a restore.
type epochStore struct {
	node   *node
	file   *recordFile
	stored epochRecord
	// checkedOrigin and checkedVersion are the node's origin and the hint table's version at the last comparison with stored.
	checkedOrigin  raft.HistoryID
	checkedVersion uint64
}

// openEpochStore ignores an unreadable file, because the gossip restores its content.
func (n *node) openEpochStore() error {
	s := &epochStore{node: n, file: n.newRecordFile(filepath.Join(n.options.DataDirectory, storage.LeaderEpochsName))}
	s.file.loadContent(func(data []byte) (err error) {
		s.stored, err = decodeEpochRecord(data, n.options.Cluster.GetInitialShardCount())
		return err
	})
	n.epochStore = s
	return nil
}

// syncEpochs publishes the stored epochs of the node's origin, and stores the later ones of the hint table.
// It must precede the announcement of a new origin, which ends the peers' wait to campaign.
func (s *epochStore) syncEpochs() {
	gossip, origin := s.node.network.gossip, s.node.replica.GetHistory().Origin
	table := gossip.GetTable()
	if origin == 0 || origin == s.checkedOrigin && table.GetVersion() == s.checkedVersion {
		return
	}
	view := s.node.members.view.Load()
	if origin != s.checkedOrigin && origin == s.stored.origin {
		for shard, epoch := range s.stored.epochs[:min(len(s.stored.epochs), view.ShardCount)] {
			gossip.PublishHint(shard, hints.NewEpochHint(view.GetPreferredLeader(shard), epoch))
		}
	}
	s.checkedOrigin, s.checkedVersion = origin, table.GetVersion()
	record := epochRecord{origin, make([]raft.Epoch, max(view.ShardCount, view.GetInitialShardCount()))}
	for shard := range record.epochs {
		record.epochs[shard] = table.GetHint(shard).GetTerm().GetEpoch()
	}
	if slices.Max(record.epochs) > 0 && (origin != s.stored.origin || !slices.Equal(record.epochs, s.stored.epochs)) {
		s.stored = record
		s.file.storeContent(encodeEpochRecord(record))
	}
}
