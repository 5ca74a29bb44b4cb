package proxy

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

// A larger read goes to the node, which paces bulk work. Here it would often overlap a write, and be repeated.
const (
	maxLocalKeyCount  = 128
	maxLocalValueSize = 32 << 10
)

// heldRead is a read that the endpoint will answer from shared memory, once nothing is ahead of it.
type heldRead struct {
	command *session.Command
	slot    int
	// arguments starts with the command name, and aliases data.
	arguments   [][]byte
	data        []byte
	mode        mode
	barrier     sharedread.Barrier
	reservation session.Reservation
}

var heldReadPool = sync.Pool{New: func() any { return new(heldRead) }}

func (s *stream) mayReadLocally() bool {
	return s.node.Shard == s.shard && s.node.isReadable() && s.node.Reader.MayHoldLease()
}

func (s *stream) holdRead(r *Request, requestMode mode, reservation session.Reservation) {
	read := heldReadPool.Get().(*heldRead)
	read.command, read.slot, read.mode, read.barrier, read.reservation = r.Command, r.Slot, requestMode, s.node.Reader.GetBarrier(), reservation
	read.arguments, read.data = session.CopyArguments(read.arguments[:0], read.data[:0], r.Arguments)
	s.addSize(len(read.data))
	s.held = append(s.held, read)
	s.runHeldReads(len(s.held) - 1)
}

// runHeldReads answers the held reads from the index start, until one has to wait.
func (s *stream) runHeldReads(start int) {
	for start < len(s.held) && s.mayExecute(start, start) {
		answeredCount, needsNode := s.answerHeldReads(start)
		switch {
		case needsNode:
			s.forwardHeldReads()
		case answeredCount > 0:
		case s.isWaiting:
			return
		default:
			// The next attempt sees any progress that the node made before it could see the flag.
			s.isWaiting, s.node.waitingStreams = true, append(s.node.waitingStreams, s)
			s.node.Feedback.IsWaiting.Store(true)
		}
	}
	s.updateShardState()
}

// mayExecute reports whether the held read at index may execute together with those from start.
func (s *stream) mayExecute(index, start int) bool {
	return s.held[index].reservation.IsDeferred() || start == 0 && (s.forwarded.GetLength() == 0 || defect.SharedReadOvertakes)
}

// answerHeldReads makes one attempt at the held reads from the index start.
func (s *stream) answerHeldReads(start int) (answeredCount int, needsNode bool) {
	m, reader := s.connection.machine, s.node.Reader
	if !s.mayReadLocally() || !s.connection.session.CanSupplyReply(s.held[start].reservation) {
		return 0, true
	}
	var offsets [MaxBatchSize + 1]int
	isValid := m.batch.RunReads(func() bool {
		state := m.batch.GetState(reader)
		for m.replies = m.replies[:0]; state != nil && answeredCount < min(len(s.held)-start, MaxBatchSize); answeredCount++ {
			read := s.held[start+answeredCount]
			m.read.Version, m.read.Arguments = read.mode.version, read.arguments[1:]
			if !s.mayExecute(start+answeredCount, start) || slices.ContainsFunc(m.read.Arguments, func(key []byte) bool { return reader.IsKeyPending(key, read.barrier) }) {
				break
			}
			if needsNode = session.SumValueSizes(state, m.read.Arguments) > maxLocalValueSize; needsNode {
				break
			}
			m.replies = read.command.AppendRead(m.replies, state, &m.read)
			offsets[answeredCount+1] = len(m.replies)
		}
		return answeredCount > 0
	})
	if !isValid {
		return 0, needsNode || !reader.MayHoldLease()
	}
	for index, read := range s.held[start:][:answeredCount] {
		s.connection.session.SupplyReply(read.reservation, m.replies[offsets[index]:offsets[index+1]])
		s.node.recordRead(read.arguments[1:]...)
	}
	s.removeHeldReads(start, start+answeredCount)
	return answeredCount, needsNode
}

func (s *stream) forwardHeldReads() {
	for _, read := range s.held {
		s.forwardRequest(read.arguments, read.mode, read.reservation)
	}
	s.removeHeldReads(0, len(s.held))
}

// redirectHeldReads makes the reads behind a redirected write follow it, so that the client resends both in their order.
func (s *stream) redirectHeldReads(address []byte) {
	for _, read := range s.held {
		s.connection.session.SupplyReply(read.reservation, resp.AppendError(nil, fmt.Sprintf("MOVED %d %s", read.slot, address)))
	}
	s.removeHeldReads(0, len(s.held))
}

func (s *stream) removeHeldReads(start, end int) {
	for _, read := range s.held[start:end] {
		s.addSize(-len(read.data))
		heldReadPool.Put(read)
	}
	if s.held = slices.Delete(s.held, start, end); start == 0 {
		s.waitTickCount = 0
	}
}
