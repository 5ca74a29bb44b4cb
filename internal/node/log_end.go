package node

import (
	"encoding/binary"
	"errors"
	"os"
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

func (s *identityStore) openLogEnds(path identityfile.Path) {
	s.logEndFile, s.unrecordedMark = path, s.node.newUnrecordedMark()
	s.logEnds = s.node.newRecordFile(path.GetLogEndDirectory())
}

// loadLogEnd implements storage.Options.LoadLogEnd.
func (s *identityStore) loadLogEnd(id storage.DirectoryID) (end storage.LogEnd, grantEnd storage.GrantEnd) {
	if path := s.node.options.UnusableIdentityFile; path != "" && s.logEnds == nil {
		if _, err := os.Stat(path.GetLogEndPath(id)); err == nil {
			s.openLogEnds(path)
		}
	}
	if s.logEnds != nil {
		loadRecord(s.node.logger, s.logEndFile.GetLogEndPath(id), func(data []byte) (err error) {
			end, err = identityfile.DecodeRecord(data, readLogEnd)
			return err
		})
		loadRecord(s.node.logger, s.logEndFile.GetGrantEndPath(id), func(data []byte) (err error) {
			grantEnd, err = identityfile.DecodeGrantEnd(data)
			return err
		})
	}
	s.loadedLogEnd = end
	return end, grantEnd
}

// isLogEndKept implements storage.Options.IsLogEndKept. A rollback can erase the mark, so it also tests the identity directory with a write.
func (s *identityStore) isLogEndKept(id storage.DirectoryID) bool {
	return s.logEnds == nil || !s.unrecordedMark.isPresent() && s.logEndFile.StoreLogEnd(id, encodeLogEnd(s.loadedLogEnd)) == nil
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
	if s.logEnds.checkWrites(time.Now()) != nil {
		s.unrecordedMark.scheduleCreation() // The write in progress may never return.
	}
	s.logEnds.scheduleWrite(func() error {
		err := s.logEndFile.StoreLogEnd(id, data)
		return errors.Join(err, s.unrecordedMark.setPresence(err != nil))
	})
}
