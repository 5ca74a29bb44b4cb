package session

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// A read of a request ID may need a page from the disk, which is requested when the read is queued. Until that has arrived,
// neither the read runs, nor is a write at or behind it proposed: such a write answers the reads before it when it is applied.

// IDReader is the part of a Replica that reads sealed request IDs.
type IDReader interface {
	PrepareIDRead(read *replica.IDRead) bool
	EndIDRead(read *replica.IDRead)
}

// appendIDName adds the arguments of a read with Command.ReadsRequestID.
func appendIDName(names [][2][]byte, command *Command, arguments [][]byte) [][2][]byte {
	if command == nil || !command.ReadsRequestID {
		return names
	}
	return append(names, [2][]byte(arguments))
}

func (t *Transaction) listIDNames() (names [][2][]byte) {
	for _, step := range t.steps {
		names = appendIDName(names, step.command, step.arguments)
	}
	return names
}

// beginIDRead takes the last request of the queue.
func (s *Session) beginIDRead(r *Request, names [][2][]byte) {
	if len(names) == 0 {
		return
	}
	r.idRead, s.idRequests = &replica.IDRead{Names: names, OnReady: s.connection.FinishCallback}, append(s.idRequests, r)
	s.isWaitingForIDs(r)
}

func (s *Session) isWaitingForIDs(r *Request) bool {
	return r.idRead != nil && r.state == stateQueued && !s.group.Replica.PrepareIDRead(r.idRead)
}

// isBehindIDRead reports whether the write r, or a read after the previous write, waits for a page.
func (s *Session) isBehindIDRead(r *Request) bool {
	if len(s.idRequests) == 0 {
		return false
	}
	for !s.isWaitingForIDs(r) {
		if r = r.previous; r == nil || r.isWrite() {
			return false
		}
	}
	return true
}

// holdForIDs handles a head request that waits for a page, and reports whether it was answered.
func (s *Session) holdForIDs() bool {
	if s.getHeldTime(s.queue.head, s.group.Host.Now()) < s.group.RequestTimeout {
		s.connection.SchedulePoll()
		return false
	}
	s.refuseHead("TRYAGAIN the disk has not returned an old request ID within request_timeout")
	return true
}

func (s *Session) endIDRead(r *Request) {
	if r.idRead == nil {
		return
	}
	s.group.Replica.EndIDRead(r.idRead)
	if r.idRead = nil; s.idRequests[0] == r {
		s.idRequests[0], s.idRequests = nil, s.idRequests[1:]
	} else {
		s.idRequests = slices.DeleteFunc(s.idRequests, func(other *Request) bool { return other == r })
	}
}

func (s *Session) endIDReads() {
	for len(s.idRequests) > 0 {
		s.endIDRead(s.idRequests[0])
	}
}
