package session

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// checkWrite is writepolicy.CheckWrite, but lets a full shard execute a transaction if it would execute each step. A refusal says that a request ID has
// had no effect, so it waits for the unapplied writes of that key, which may include an earlier attempt.
func (s *Session) checkWrite(r *Request, write *writepolicy.Write) error {
	g := s.group
	conditions := g.Host.GetConditions()
	refusal := writepolicy.CheckWrite(write, conditions)
	if refusal == nil || errors.Is(refusal, writepolicy.ErrDeadline) {
		return refusal
	}
	var command kv.Command
	if kv.DecodeCommand(r.data, &command) != nil {
		return refusal
	}
	if r.transaction != nil && r.transaction.checkStepMemory(conditions, command.Transaction.Steps) == nil {
		return nil
	}
	var owners kv.KeyCopies
	for step := range command.ListSteps() {
		if len(step.RequestID) > 0 {
			owners.Keys = append(owners.Keys, step.Keys[0])
		}
	}
	if len(owners.Keys) == 0 {
		return refusal
	}
	switch err := g.Replica.CopyKeys(&owners); {
	case errors.Is(err, kv.ErrUnpredictable):
		s.reserveSlot()
		return s.blockNextWrite()
	case err != nil && !errors.Is(err, kv.ErrCopiesSize):
		return err
	}
	return refusal
}

// checkStepMemory takes the encoded writes of t.
func (t *Transaction) checkStepMemory(conditions writepolicy.Conditions, writes [][]byte) (err error) {
	for _, step := range t.steps {
		if step.isWrite() && err == nil {
			err = writepolicy.CheckWrite(&writepolicy.Write{Command: writes[0], AddsNoData: step.command.IsAllowedAtMemoryLimit}, conditions)
			writes = writes[1:]
		}
	}
	return err
}
