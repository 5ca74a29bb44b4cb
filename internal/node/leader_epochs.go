package node

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	epochRecordVersion      = 1
	epochChecksumSize       = 8
	epochWriteRetryInterval = 10 * time.Second
)

// epochRecord holds, by shard, the newest epoch that has had a leader in the cluster of origin.
type epochRecord struct {
	origin raft.HistoryID
	epochs []raft.Epoch
}

func encodeEpochRecord(record epochRecord) []byte {
	data := wire.AppendUint(wire.AppendUint([]byte{epochRecordVersion}, record.origin), len(record.epochs))
	for _, epoch := range record.epochs {
		data = wire.AppendUint(data, epoch)
	}
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

func decodeEpochRecord(data []byte, shardCount int) (epochRecord, error) {
	size := len(data) - epochChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxhash.Sum64(data[:size]) {
		return epochRecord{}, errors.New("checksum mismatch")
	}
	reader := wire.NewReader(data[:size])
	if version := reader.ReadUint(); version != epochRecordVersion {
		reader.Fail("format version is %d, expected %d", version, epochRecordVersion)
	}
	record := epochRecord{origin: raft.HistoryID(reader.ReadUint())}
	for range reader.ReadCount(1) {
		record.epochs = append(record.epochs, raft.Epoch(reader.ReadUint()))
	}
	if len(record.epochs) != shardCount {
		reader.Fail("shard count is %d, expected %d", len(record.epochs), shardCount)
	}
	if err := reader.Finish(); err != nil {
		return epochRecord{}, err
	}
	return record, nil
}

// epochStore persists the epochs of the leader hints. After a restart of the whole cluster, they are
// the only evidence against a shard that has started on its directories from before a restore.
type epochStore struct {
	node   *node
	path   string
	stored epochRecord
	// checkedOrigin and checkedVersion are the node's origin and the hint table's version at the last comparison with stored.
	checkedOrigin  raft.HistoryID
	checkedVersion uint64
	// isWriting stays true after a failed write until retryTimer fires.
	isWriting  bool
	retryTimer *eventloop.Timer
	writeGroup sync.WaitGroup
}

// openEpochStore ignores an unreadable file, because the gossip restores its content.
func (n *node) openEpochStore() error {
	s := &epochStore{node: n, path: filepath.Join(n.options.DataDirectory, storage.LeaderEpochsName)}
	s.retryTimer = n.loop.NewTimer(func() {
		s.isWriting, s.checkedVersion = false, 0
		s.syncEpochs()
	})
	data, err := os.ReadFile(s.path)
	if err == nil {
		s.stored, err = decodeEpochRecord(data, n.options.Cluster.ShardCount)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("ignoring the stored leader epochs", "file", s.path, "error", err)
	}
	n.epochStore = s
	n.closeFunctions = append(n.closeFunctions, func() error {
		s.writeGroup.Wait()
		return nil
	})
	return nil
}

// syncEpochs publishes the stored epochs of the node's origin, and stores the later ones of the hint table.
// It must precede the announcement of a new origin, which ends the peers' wait to campaign.
func (s *epochStore) syncEpochs() {
	gossip, origin := s.node.network.gossip, s.node.replica.GetHistory().Origin
	table := gossip.GetTable()
	if origin == 0 || s.isWriting || origin == s.checkedOrigin && table.GetVersion() == s.checkedVersion {
		return
	}
	if origin != s.checkedOrigin && origin == s.stored.origin {
		for shard, epoch := range s.stored.epochs {
			gossip.PublishHint(shard, hints.NewEpochHint(s.node.members.view.Load().GetPreferredLeader(shard), epoch))
		}
	}
	s.checkedOrigin, s.checkedVersion = origin, table.GetVersion()
	record := epochRecord{origin, make([]raft.Epoch, s.node.options.Cluster.ShardCount)}
	for shard := range record.epochs {
		record.epochs[shard] = table.GetHint(shard).GetTerm().GetEpoch()
	}
	if slices.Max(record.epochs) > 0 && (origin != s.stored.origin || !slices.Equal(record.epochs, s.stored.epochs)) {
		s.writeRecord(record)
	}
}

func (s *epochStore) writeRecord(record epochRecord) {
	s.isWriting = true
	s.writeGroup.Go(func() {
		err := vfs.ReplaceFile(s.path, encodeEpochRecord(record), 0o600)
		s.node.loop.Post(func() {
			if err != nil {
				s.node.logger.Warn("cannot store the leader epochs", "file", s.path, "error", err)
				s.retryTimer.Reset(epochWriteRetryInterval)
				return
			}
			s.stored, s.isWriting = record, false
			s.syncEpochs()
		})
	})
}
