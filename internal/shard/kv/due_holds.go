package kv

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// HoldCursor is the position of a pass over the holds that are due. The zero value begins a pass.
//
// A pass runs from the last cell to the first. The removal of a hold moves the last cell into its gap, so
// the releases of a pass move no hold that it has yet to visit.
type HoldCursor struct {
	// distance is that of the last visited block from endOfCells.
	distance reference
	command  Command
	encoded  []byte
}

// RestartPass makes the next call of VisitDueHolds begin a pass.
func (c *HoldCursor) RestartPass() { c.distance = 0 }

// GetNextHoldDeadline returns a lower bound of the deadlines of the open holds, or false if there is none.
// A whole pass of VisitDueHolds that finds no hold raises the bound above its time.
func (s *State) GetNextHoldDeadline() (raft.LogTime, bool) { return s.holds.getNextExpiry() }

// VisitDueHolds examines the next few holds of a pass, and returns false at its end. For each hold whose deadline
// is at most now, it calls visit with an encoded OpReleaseHold. visit must not keep the command or change s.
func (s *State) VisitDueHolds(cursor *HoldCursor, now raft.LogTime, retention time.Duration, visit func(command []byte)) bool {
	block, found := s.holds.bounds.findLastBlock(endOfCells-cursor.distance, toBound(now))
	if !found {
		return false
	}
	cursor.distance = endOfCells - block
	dueBound := maxLogTime
	laterBound := s.holds.visitDueRecords(block, toBound(now), func(_ reference, record keyRecord) {
		dueBound = min(dueBound, toBound(record.expiry))
		if err := s.related.decodeTransaction(record.value); err != nil {
			panic(fmt.Sprintf("kv: the record of hold %x holds no valid transaction: %v", record.key, err))
		}
		command := &cursor.command
		*command = Command{Op: OpReleaseHold, Keys: command.Keys[:0], Digest: RequestDigest(record.key), Retention: retention}
		for i := range s.related.charges {
			command.Keys = append(command.Keys, s.related.charges[i].key)
		}
		cursor.encoded = AppendCommand(cursor.encoded[:0], command)
		visit(cursor.encoded)
	})
	s.holds.bounds.setBound(block, min(dueBound, laterBound))
	return true
}
