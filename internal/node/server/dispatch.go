package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// unknownRetention lets a gateway validate a write, whose Retention only the node sets.
const unknownRetention = 1

// dispatchRequest answers or queues one request. arguments is valid only during the call.
func (c *connection) dispatchRequest(arguments [][]byte) {
	if err := c.runCommand(arguments); err != nil {
		c.addError(err)
	}
}

func (c *connection) runCommand(arguments [][]byte) error {
	found := findCommand(arguments[0])
	if err := c.checkAuthenticated(found); err != nil {
		return err
	}
	if err := c.checkMode(found); err != nil {
		return err
	}
	command, err := resolveCommand(found, arguments)
	if err != nil {
		c.reviseLibrary(arguments)
		return err
	}
	if err := c.checkRole(command, arguments[0]); err != nil {
		return err
	}
	if command.callsFunction {
		if command, arguments, err = resolveFunction(arguments); err != nil {
			return err
		}
	}
	if command.answer == nil {
		return c.queueDataCommand(command, arguments)
	}
	c.SpendQuota(command.cost)
	reply, err := command.answer(c, c.server.reply[:0], arguments)
	if err == nil {
		c.server.reply = reply
		c.addReply(reply)
		if command.describesNode && c.node != nil && !c.session.IsEmpty() {
			c.answerAgainInOrder(command, arguments)
		}
		if command.onQueued != nil && c.node != nil && !c.session.IsEmpty() {
			command.onQueued(c)
		}
	}
	return err
}

// answerAgainInOrder makes the reply that was just queued reflect the requests before it.
func (c *connection) answerAgainInOrder(command *command, arguments [][]byte) {
	version, arguments := c.version, slices.Clone(arguments)
	for index := range arguments {
		arguments[index] = slices.Clone(arguments[index])
	}
	c.node.RefreshLastReply(func(output []byte) []byte {
		extended, err := command.answer(&connection{server: c.server, node: c.node, version: version}, output, arguments)
		if err != nil {
			return appendError(output, err)
		}
		return extended
	})
}

// queueDataCommand validates a read or write, and passes it to the session.
func (c *connection) queueDataCommand(command *command, arguments [][]byte) (err error) {
	write, request := &c.server.write, &c.server.request
	write.Keys = command.keys.appendKeys(write.Keys[:0], arguments)
	*request = DataRequest{Arguments: arguments, Keys: write.Keys, Version: c.version, command: command}
	if request.Slot, err = findSlot(write.Keys); err != nil && (c.node != nil || command.parseWrite != nil || !errors.Is(err, ErrCrossSlot)) {
		return err
	}
	if command.parseWrite != nil {
		*write, request.write = kv.Command{Keys: write.Keys, Values: write.Values[:0], Retention: unknownRetention}, write
		if c.node != nil {
			c.node.server.setRetention(write)
		}
		if err := command.parseWrite(write, arguments); err != nil {
			return err
		}
		if err := write.Validate(); err != nil {
			return err
		}
		if err := c.checkDeadline(write); err != nil {
			return err
		}
	}
	return c.session.QueueRequest(request)
}

func (p keyPositions) appendKeys(keys, arguments [][]byte) [][]byte {
	last := p.last
	if last < 0 {
		last += len(arguments)
	}
	for index := p.first; p.step > 0 && index <= last; index += p.step {
		keys = append(keys, arguments[index])
	}
	return keys
}

// findSlot returns the slot that all keys share. Otherwise it returns NoSlot, with ErrCrossSlot unless keys is empty.
func findSlot(keys [][]byte) (sharedSlot int, err error) {
	sharedSlot = NoSlot
	for index, key := range keys {
		if len(key) > kv.MaxKeySize {
			return NoSlot, fmt.Errorf("%w: key has %d bytes, the maximum key size is %d", resp.ErrLimit, len(key), kv.MaxKeySize)
		}
		if keySlot := slot.ComputeSlot(key); index == 0 {
			sharedSlot = keySlot
		} else if keySlot != sharedSlot {
			sharedSlot, err = NoSlot, ErrCrossSlot
		}
	}
	return sharedSlot, err
}
