// Package writepolicy describes a client's write, and decides whether a shard may append it. Nodes, gateways and
// the machine service share these rules.
package writepolicy

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Class is the priority of a write.
type Class uint8

const (
	// Ordinary writes neither yield to others nor make them yield.
	Ordinary Class = iota
	// Payment is a write with a request ID, other than that of an import.
	Payment
	// Bulk writes get the capacity that payments leave.
	Bulk
)

// Write is a valid, authorized write on its way to the log.
type Write struct {
	// Command is a result of kv.AppendCommand.
	Command []byte
	// Slot is that of the command's keys.
	Slot int
	// User is the one that the feed states.
	User  string
	Class Class
	// Deadline, unless 0, is the time of the boot clock from which the request ID of a Payment may have expired.
	Deadline clock.Instant
	// PrecedingSize is the size of the sender's earlier writes that await their outcome.
	PrecedingSize int
	// AddsNoData is true for a write that a shard without memory still executes.
	AddsNoData bool
}

// IsPayment reports whether command has the class Payment.
func IsPayment(command *kv.Command) bool {
	return len(command.RequestID) > 0 && command.Op != kv.OpImportKey
}

// NewWrite describes a command with keys, which it encodes in buffer.
func NewWrite(buffer []byte, command *kv.Command) Write {
	write := Write{Command: kv.AppendCommand(buffer[:0], command), Slot: slot.ComputeSlot(command.Keys[0])}
	if IsPayment(command) {
		write.Class = Payment
	}
	return write
}

// Conditions are what CheckWrite needs to know of a shard. A gateway or a service knows only Now.
type Conditions struct {
	// Now is the time of the boot clock.
	Now clock.Instant
	// Shortage, unless nil, is the reason why the shard takes no more data. State is then set.
	Shortage error
	State    *kv.State
	// HasSettlementSpace is true if captures and voids are possible despite Shortage.
	HasSettlementSpace bool
}

// The results of CheckWrite. Neither write has had an effect.
var (
	ErrDeadline    = errors.New("the request arrived after its CLIENT DEADLINE")
	ErrOutOfMemory = errors.New("OOM")
)

// CheckWrite returns nil, ErrDeadline, or an error that wraps ErrOutOfMemory.
func CheckWrite(write *Write, conditions Conditions) error {
	switch {
	case write.Class == Payment && write.Deadline != 0 && conditions.Now >= write.Deadline:
		return ErrDeadline
	case conditions.Shortage == nil, write.AddsNoData, conditions.State.IsDuplicateRequest(write.Command),
		conditions.HasSettlementSpace && conditions.State.IsSettlement(write.Command):
		return nil
	}
	return fmt.Errorf("%w %w", ErrOutOfMemory, conditions.Shortage)
}
