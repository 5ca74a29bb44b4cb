package kv

import "time"

// These times are fitted to the replay of a shard with 7.8 million keys, whose lookups miss the caches (journal/restart-time.md).
const (
	commandCost = 300 * time.Nanosecond
	idCost      = 1500 * time.Nanosecond
	// keyCellCost is that of storing or removing a key, and paymentCellCost that of a node of holds or of a payment.
	keyCellCost     = 500 * time.Nanosecond
	paymentCellCost = 2500 * time.Nanosecond
	// A stored value is copied and hashed at copiedBytesPerNanosecond.
	copiedBytesPerNanosecond = 2
)

// GetApplyCost returns an estimate of the time that a replay of the commands since the last BeginSnapshot, or else
// since the restore, would take.
func (s *State) GetApplyCost() time.Duration {
	return time.Duration(s.commandCount)*commandCost + time.Duration(s.GetChangedIDCount())*idCost + time.Duration(s.keys.cells.changeCount)*keyCellCost +
		time.Duration(s.holds.cells.changeCount+s.payments.cells.changeCount+s.longPayments.cells.changeCount)*paymentCellCost + time.Duration(s.copiedSize/copiedBytesPerNanosecond)
}

func (s *State) resetApplyCost() {
	s.commandCount, s.changedIDCount, s.copiedSize = 0, 0, 0
	for _, table := range s.listTables() {
		table.cells.changeCount = 0
	}
}
