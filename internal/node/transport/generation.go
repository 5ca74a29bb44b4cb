package transport

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// remoteProcess describes the process at the other end of a connection, as of its hello.
type remoteProcess struct {
	incarnation uint64
	generation  raft.Generation
}

func (t *Transport) getGeneration(id raft.NodeID) raft.Generation {
	if t.options.GetGeneration == nil {
		return raft.Generation{}
	}
	return t.options.GetGeneration(id)
}

// checkReplacement keeps a process with a superseded directory from evicting the connection of its
// replacement. Without such a connection it is accepted, so that the leader can tell it what to do.
func (l *link) checkReplacement(remote remoteProcess) error {
	if l.current == nil || l.current.remote.incarnation == remote.incarnation {
		return nil
	}
	if err := remote.generation.CheckCurrent(l.peer.ID, l.transport.getGeneration(l.peer.ID)); err != nil {
		return err
	}
	// This node may lack the recovery entry, or be of another shard. A process that was recovering at
	// its hello may have finished and been restarted, so it prevails only over its predecessor.
	if connected := l.current.remote.generation; connected != raft.PendingGeneration || remote.incarnation == l.previousIncarnation {
		return remote.generation.CheckCurrent(l.peer.ID, connected)
	}
	return nil
}

func (l *link) recordIncarnation(incarnation uint64) {
	if incarnation != l.lastIncarnation {
		l.previousIncarnation, l.lastIncarnation = l.lastIncarnation, incarnation
	}
}
