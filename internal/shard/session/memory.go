package session

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func (g *Group) checkMemory(command []byte) error {
	if err := g.Host.CheckMemory(command); err != nil {
		return fmt.Errorf("%w %w", errOutOfMemory, err)
	}
	return nil
}

// checkWriteMemory lets a full shard execute a transaction if it would execute each step. A refusal says that a request ID has
// had no effect, so it waits for the unapplied writes of that key, which may include an earlier attempt.
func (s *Session) checkWriteMemory(r *Request) error {
	g := s.group
	refusal := g.checkMemory(r.data)
	if refusal == nil {
		return nil
	}
	var command kv.Command
	if kv.DecodeCommand(r.data, &command) != nil {
		return refusal
	}
	if r.transaction != nil && r.transaction.checkStepMemory(g, command.Transaction.Steps) == nil {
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
func (t *Transaction) checkStepMemory(g *Group, writes [][]byte) (err error) {
	for _, step := range t.steps {
		if step.isWrite() && err == nil {
			if !step.command.IsAllowedAtMemoryLimit {
				err = g.checkMemory(writes[0])
			}
			writes = writes[1:]
		}
	}
	return err
}
