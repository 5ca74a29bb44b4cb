package archive

import (
	"errors"
	"io"
	"time"

	"filippo.io/age"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The headers of release 0.4.0 ignore slot moves, so the payload corrects them. They also lack log times.

// maxReadInterval exceeds the time between the complete reads of consecutive segments, unless the shard or the writer was down.
const maxReadInterval Time = 2000

// uptime holds the periods in which a shard has answered the writer's reads, in order.
type uptime []Interval

// addInterval takes the times of two consecutive reads.
func (u uptime) addInterval(next Interval) uptime {
	switch {
	case next.Last <= next.First || next.Last-next.First > maxReadInterval:
	case len(u) > 0 && u[len(u)-1].Last == next.First:
		u[len(u)-1].Last = next.Last
	default:
		return append(u, next)
	}
	return u
}

// estimateLogTime adds the uptime within idle to the log time of state. Reads can succeed without a leader, so it stops before any key or hold is due.
func (u uptime) estimateLogTime(state *kv.State, idle Interval) raft.LogTime {
	logTime := state.GetTime()
	for _, common := range intersectIntervals(u, []Interval{idle}) {
		logTime = logTime.AddDuration(time.Duration(common.Last-common.First) * time.Millisecond)
	}
	if expiry, exists := state.GetNextExpiry(); exists {
		logTime = min(logTime, expiry.AddDuration(-time.Millisecond))
	}
	limitByHold := func(_, _ []byte, deadline raft.LogTime) {
		logTime = min(logTime, deadline.AddDuration(-time.Millisecond))
	}
	for estimate, hasMore := logTime, logTime > state.GetTime() && state.CountHolds() > 0; hasMore; {
		hasMore = state.VisitDueHolds(estimate, limitByHold)
	}
	return logTime
}

func (h *header) canCorrect(identities []age.Identity) bool {
	return !h.describesMoves && (!h.isEncrypted || len(identities) > 0)
}

var errMovesEncrypted = errors.New("the times that depend on encrypted objects of release 0.4.0 are not listed, because only their contents show slot moves: pass --decryption-key-file")

// unmovedChains maps the ID of a chain to a segment before which it has no move. A shard keeps its slot table from its first move on, so a base without one proves that.
type unmovedChains map[uint64]uint64

// findUnmovedChains takes the error of each base.
func findUnmovedChains(bases []base, failures []error) unmovedChains {
	unmoved := unmovedChains{}
	for index, b := range bases {
		if failures[index] == nil && b.header.describesMoves && b.header.shardCount > 0 {
			unmoved[b.chainID] = max(unmoved[b.chainID], b.firstSegment)
		}
	}
	return unmoved
}

// checkBase fails if the slots of b may differ from those in its header.
func (u unmovedChains) checkBase(b *base, identities []age.Identity) error {
	if !b.header.describesMoves && !b.header.canCorrect(identities) && b.firstSegment >= u[b.chainID] {
		return errMovesEncrypted
	}
	return nil
}

// checkSegment fails if the records of s may hold a move that its header omits.
func (u unmovedChains) checkSegment(s segment, identities []age.Identity) error {
	for _, part := range s.sections {
		if !s.describesMoves && !s.canCorrect(identities) && part.start != part.end && s.number >= u[part.chainID] {
			return errMovesEncrypted
		}
	}
	return nil
}

// correctEvents follows readSections.
func (h *header) correctEvents() error {
	for index := range h.sections {
		part := &h.sections[index]
		part.events = nil
		if err := part.visitRecords(part.addEvent); err != nil {
			return err
		}
	}
	return nil
}

// correctSlots reads the beginning of a base, and returns the rest of its decrypted payload.
func (h *header) correctSlots(stored io.Reader, identities []age.Identity) (rest io.Reader, err error) {
	if rest, err = h.decryptPayload(stored, identities); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, rest, int64(h.documentSize)); err != nil {
		return nil, err
	}
	firstChunk, err := readFirstChunk(rest)
	if err != nil {
		return nil, err
	}
	table, err := kv.FindSnapshotSlots(firstChunk)
	if len(table.Runs) > 0 {
		h.shardCount, h.slots = 0, table.ListSlots(kv.SlotServed)
	}
	return rest, err
}

func readFirstChunk(shardFile io.Reader) ([]byte, error) {
	reader, err := shardfile.NewReader(shardFile)
	if err != nil {
		return nil, err
	}
	return reader.ReadChunk()
}
