package transport

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxRememberedProcessCount bounds processLog.incarnations.
const maxRememberedProcessCount = 4

// processLog detects two processes that run at the same time on block-level copies of one peer's directory. A restarted
// node never returns to its previous process, so the order A, B, A of running processes proves it. It outlasts the link.
type processLog struct {
	// incarnations lists the processes that have proved to be running with directoryID and generation, the newest last.
	incarnations []uint64
	directoryID  string
	generation   raft.Generation
	// proofSequence is that of this node's newest hello at the last proof.
	proofSequence uint64
	hasDuplicate  bool
}

// recordRunningProcess is called for the first frame after the handshake, which proves that the sender ran after this
// node's hello. A hello proves nothing, because it may have waited in a queue since its process ended.
func (s *session) recordRunningProcess() error {
	t, id := s.transport, s.link.peer.ID
	log := t.processLogs[id]
	if s.link.peer.Shard != t.options.Identity.Shard || s.remoteDirectoryID == "" || s.helloSequence <= log.proofSequence {
		return nil
	}
	if !s.hasDirectoryOf(log) || s.remote.generation == raft.PendingGeneration {
		log = processLog{directoryID: s.remoteDirectoryID, generation: s.remote.generation}
	}
	if index := slices.Index(log.incarnations, s.remote.incarnation); index < 0 {
		log.incarnations = append(log.incarnations[max(0, len(log.incarnations)+1-maxRememberedProcessCount):], s.remote.incarnation)
	} else if index < len(log.incarnations)-1 {
		log.hasDuplicate = true
	}
	log.proofSequence = t.lastRank.sequence
	t.processLogs[id] = log
	return s.checkDuplicate(id)
}

func (s *session) hasDirectoryOf(log processLog) bool {
	return s.remoteDirectoryID == log.directoryID && s.remote.generation == log.generation
}

func (t *Transport) getDirectoryID() string {
	if t.options.GetDirectoryID == nil {
		return ""
	}
	return t.options.GetDirectoryID()
}

// checkDuplicate refuses both copies until one recovers, because each lacks what the other has voted and acknowledged.
func (s *session) checkDuplicate(id raft.NodeID) error {
	if log := s.transport.processLogs[id]; !log.hasDuplicate || !s.hasDirectoryOf(log) {
		return nil
	}
	return fmt.Errorf("two processes have run as node %d at the same time, on copies of one data directory (directory ID %.32q): "+
		"stop one, and restart the other with --recover", id, s.remoteDirectoryID)
}
