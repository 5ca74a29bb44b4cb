package node

import (
	"encoding/binary"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// logEndFieldSize is fixed, so that each record overwrites the whole previous one.
const logEndFieldSize = 8

func encodeLogEnd(end storage.LogEnd) []byte {
	return identityfile.EncodeRecord(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, end.Batch), uint64(end.GrantIndex)))
}

func readLogEnd(reader *wire.Reader) storage.LogEnd {
	var fields [2 * logEndFieldSize]byte
	copy(fields[:], reader.ReadFixed(len(fields)))
	return storage.LogEnd{Batch: binary.LittleEndian.Uint64(fields[:]), GrantIndex: raft.Index(binary.LittleEndian.Uint64(fields[logEndFieldSize:]))}
}

// loadLogEnd implements storage.Options.LoadLogEnd.
func (s *identityStore) loadLogEnd(id storage.DirectoryID) (end storage.LogEnd, grantEnd storage.GrantEnd) {
	if s.logEnds != nil {
		loadRecord(s.node.logger, s.node.options.IdentityFile.GetLogEndPath(id), func(data []byte) (err error) {
			end, err = identityfile.DecodeRecord(data, readLogEnd)
			return err
		})
		loadRecord(s.node.logger, s.node.options.IdentityFile.GetGrantEndPath(id), func(data []byte) (err error) {
			grantEnd, err = identityfile.DecodeGrantEnd(data)
			return err
		})
	}
	return end, grantEnd
}

// describeLogEndFailure returns an empty string unless the recorded log end has stopped following the log.
func (s *identityStore) describeLogEndFailure() string {
	if s.logEnds != nil {
		if err := s.logEnds.checkWrites(time.Now()); err != nil {
			return err.Error()
		}
	}
	return ""
}

// recordLogEnd does not block. It runs with each batch report, and once after the event loop.
func (s *identityStore) recordLogEnd() {
	n := s.node
	if s.logEnds == nil || !n.replica.IsLoaded() {
		return
	}
	id, data := n.store.GetDirectoryID(), encodeLogEnd(n.store.GetLogEnd())
	s.logEnds.scheduleWrite(func() error { return n.options.IdentityFile.StoreLogEnd(id, data) })
}
