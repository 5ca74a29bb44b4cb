package service

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// Write is an authorized command with a request ID. It belongs to the service from SubmitWrite until Options.FinishWrite.
type Write struct {
	// Grant is that of the leader of the command's slot.
	Grant  grant.ID
	Stream *Stream
	// Command may have any retention. If it is empty, Status only says whether the leader has given a permit.
	writepolicy.Write
	// Origin is for the host.
	Origin any

	// The service sets Status and Reply, which is in RESP3.
	Status readlink.Status
	Reply  []byte

	index raft.Index
}

// Stream makes writes execute in the order of SubmitWrite, and none after one that never does. Only the service accesses it.
type Stream struct {
	// All entries of one permit number are consecutive in a term, and find the same slots served.
	grant        grant.ID
	permitNumber uint64
	hasFailed    bool
}

// continueWith reports whether the next write may be appended under the given permit.
func (s *Stream) continueWith(id grant.ID, permitNumber uint64) bool {
	if s.grant == 0 {
		s.grant, s.permitNumber = id, permitNumber
	}
	return *s == Stream{grant: id, permitNumber: permitNumber} || defect.StreamContinues
}

// SubmitWrite queues write for SequenceWrites, or finishes it.
func (s *Service) SubmitWrite(write *Write) {
	g := s.grantsByID[write.Grant]
	switch {
	case g == nil || g.sequencer.permit.Number == 0 || g.sequencer.queuedSize >= maxQueuedSize:
		s.finishWrite(write, readlink.StatusDeclined, nil)
	case len(write.Command) == 0:
		s.finishWrite(write, readlink.StatusAnswered, nil)
	default:
		q := &g.sequencer
		q.queued.Push(write)
		if q.queuedSize += len(write.Command); !q.isListed {
			q.isListed, s.sequencing = true, append(s.sequencing, g)
		}
	}
}

// SetOutcome is called once, by the service or, while there is none, by its host.
func (w *Write) SetOutcome(status readlink.Status, reply []byte) {
	w.Status, w.Reply = status, append(w.Reply[:0], reply...)
	w.Stream.hasFailed = w.Stream.hasFailed || status != readlink.StatusAnswered
}

func (s *Service) finishWrite(write *Write, status readlink.Status, reply []byte) {
	if status != readlink.StatusAnswered && len(write.Command) > 0 {
		s.statistics.ReturnedWriteCount++
	}
	write.SetOutcome(status, reply)
	s.options.FinishWrite(write)
}

func (s *Service) collectResults(g *openGrant) {
	if g.hasEnded {
		return
	}
	if err := s.consumeResults(g); err != nil {
		s.refuseGrant(g, err)
	}
}

func (s *Service) consumeResults(g *openGrant) (err error) {
	for q := &g.sequencer; err == nil && !g.segment.Results.IsEmpty(); {
		if s.results, err = g.segment.Results.ConsumeRecord(s.results); err != nil {
			return err
		}
		results := grant.OpenResults(s.results, g.terms.ID)
		for results.Len() > 0 && results.Err() == nil {
			switch result, oldest := grant.ReadResult(&results), q.sequenced.Peek(); {
			case results.Err() != nil || oldest == nil || result.Index < (*oldest).index: // The entry is from an earlier grant.
			case result.Index > (*oldest).index:
				results.Fail("a result is for entry %d, expected %d", result.Index, (*oldest).index)
			default:
				s.finishWrite(g.popSequenced(), result.Status, result.Reply)
			}
		}
		err = results.Finish()
	}
	return err
}

func (g *openGrant) popSequenced() *Write {
	q := &g.sequencer
	g.markCommitted((*q.sequenced.Peek()).index)
	write := q.sequenced.Pop()
	q.markedCount, q.sequencedSize = q.markedCount-1, q.sequencedSize-len(write.Command)
	if next := q.sequenced.Peek(); next == nil || (*next).index != write.index {
		q.entryCount--
	}
	return write
}

// returnWrites finishes all writes of a grant that ends.
func (s *Service) returnWrites(g *openGrant) {
	q := &g.sequencer
	for q.sequenced.GetLength() > 0 {
		s.finishWrite(q.sequenced.Pop(), readlink.StatusUncertain, nil)
	}
	for q.queued.GetLength() > 0 {
		s.finishWrite(q.popQueued(), readlink.StatusDeclined, nil)
	}
}
