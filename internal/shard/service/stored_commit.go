package service

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A node stores each commit that it has acknowledged within 200 ms (raft/stored_commit.go). A follower with a grant
// sleeps for longer, so the service stores the commits that it acknowledges.

// CommitRecordDelay is the time from the first unstored commit until the host calls AddCommitRecords.
const CommitRecordDelay = 150 * time.Millisecond

// storageTimeout is the time from the acknowledgement of a commit until the nodes must store it themselves.
const storageTimeout = 200 * time.Millisecond

// storageDeadlines holds the deadline of the oldest commit in each stage, or clock.Never.
type storageDeadlines struct{ unstored, added, writing clock.Instant }

// UpdateStorageDeadline runs before the messages of a FlushOutput leave. The host must have all nodes call
// storage.Store.RequestCheckpoint at the last result, also if this process has stalled.
func (s *Service) UpdateStorageDeadline(now clock.Instant) clock.Instant {
	deadlines := &s.deadlines
	if s.hasUnstoredCommits && !defect.StalledCommitUnstored {
		deadlines.unstored = min(deadlines.unstored, now.Add(storageTimeout))
	}
	return min(deadlines.unstored, deadlines.added, deadlines.writing)
}

// HasUnstoredCommits reports whether FlushOutput has acknowledged a new commit since the last AddCommitRecords.
func (s *Service) HasUnstoredCommits() bool { return s.hasUnstoredCommits }

// AddCommitRecords adds a record without entries for each grant whose records lack its acknowledged commit.
// Only a replay reads those records, so they are not published.
func (s *Service) AddCommitRecords() {
	s.hasUnstoredCommits = false
	for _, g := range s.grants {
		if g.hasEnded || g.commitAck <= g.storedCommit || defect.ServiceCommitUnstored {
			continue
		}
		s.output = grant.AppendRecord(s.output[:0], g.terms.ID, 0, g.commitAck, nil)
		if err := s.options.Log.AddRecord(&g.terms, g.segment.GetCheckpoint(), g.lastIndex, s.output); err != nil {
			s.refuseGrant(g, err)
			continue
		}
		g.storedCommit, s.hasCommitRecords = g.commitAck, true
	}
	if deadlines := &s.deadlines; s.HasRecords() {
		deadlines.added = min(deadlines.added, deadlines.unstored)
	} else if len(s.writing.records) > 0 {
		deadlines.writing = min(deadlines.writing, deadlines.unstored)
	}
	s.deadlines.unstored = clock.Never
}
