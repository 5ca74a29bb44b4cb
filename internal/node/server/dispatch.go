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

// runCommand answers or queues one request. arguments is valid only during the call.
func (c *connection) runCommand(arguments [][]byte) error {
	found := findCommand(arguments[0])
	if err := c.checkAuthenticated(found); err != nil {
		return err
	}
	if err := c.checkMode(found); err != nil {
		return err
	}
	command, arguments, err := c.authorizeCommand(found, arguments)
	switch {
	case err != nil && c.mode == modeTransaction && found != nil && found.name == "exec":
		c.endTransaction()
		return codedError("EXECABORT Transaction discarded because of: " + err.Error())
	case err != nil:
		return err
	case c.mode == modeTransaction && command.allowedModes&modeTransaction == 0:
		return c.queueInTransaction(command, arguments)
	case command.run != nil:
		return command.run(c, arguments)
	case command.isScript():
		return c.queueScript(command, arguments)
	case command.answer == nil:
		return c.queueDataCommand(command, arguments)
	}
	c.SpendQuota(command.cost)
	c.inferFromReadyCheck(arguments)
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
	version, arguments := c.version, cloneArguments(arguments)
	c.node.RefreshLastReply(func(output []byte) []byte {
		extended, err := command.answer(&connection{server: c.server, node: c.node, version: version}, output, arguments)
		if err != nil {
			return appendError(output, err)
		}
		return extended
	})
}

// authorizeCommand returns the command that a request executes, and its arguments. found is a result of findCommand.
func (c *connection) authorizeCommand(found *command, arguments [][]byte) (*command, [][]byte, error) {
	command, err := resolveCommand(found, arguments)
	if err != nil {
		c.reviseLibrary(arguments)
		return nil, nil, err
	}
	if command.isInternal && c.node == nil {
		return nil, nil, fmt.Errorf("only a node accepts the command '%s'", command.name)
	}
	if err := c.checkAccess(command, arguments); err != nil {
		return nil, nil, err
	}
	if command.callsFunction {
		if command, arguments, err = resolveFunction(command, arguments); err == nil {
			err = c.checkAccess(command, arguments)
		}
	}
	if err == nil && command.usesPaymentKeys {
		command = c.restrictPaymentKeys(command)
	}
	return command, arguments, err
}

// cloneArguments returns a copy whose elements share one allocation.
func cloneArguments(arguments [][]byte) [][]byte {
	data, clones := slices.Concat(arguments...), make([][]byte, len(arguments))
	for index, argument := range arguments {
		clones[index], data = data[:len(argument):len(argument)], data[len(argument):]
	}
	return clones
}

// queueDataCommand validates a read or write, and passes it to the session.
func (c *connection) queueDataCommand(command *command, arguments [][]byte) error {
	request := &c.server.request
	if err := c.locateKeys(command, arguments); err != nil && (c.node != nil || command.parseWrite != nil || !errors.Is(err, ErrCrossSlot)) {
		return err
	}
	if command.parseWrite != nil {
		if err := c.parseWrite(request); err != nil {
			return err
		}
		if err := c.checkArrival(request.write); err != nil {
			return err
		}
	}
	if command.usesPaymentKeys {
		c.forwardRules(request)
	}
	return c.session.QueueRequest(request)
}

// locateKeys sets Server.request, apart from its write.
func (c *connection) locateKeys(command *command, arguments [][]byte) (err error) {
	write, request := &c.server.write, &c.server.request
	if write.Keys, err = command.keys.appendKeys(write.Keys[:0], arguments); err != nil {
		return err
	}
	*request = DataRequest{Arguments: arguments, Keys: write.Keys, Version: c.version, command: command}
	request.Slot, err = findSlot(write.Keys)
	return err
}

// parseWrite sets and validates the write of a request that locateKeys has set.
func (c *connection) parseWrite(request *DataRequest) error {
	write := &c.server.write
	*write, request.write = kv.Command{Keys: write.Keys, Values: write.Values[:0], KeyOptions: write.KeyOptions[:0], Retention: unknownRetention}, write
	if c.node != nil {
		c.node.server.setRetention(write)
	}
	if err := request.command.parseWrite(write, request.Arguments); err != nil {
		return err
	}
	if c.node != nil {
		c.node.server.dropUnsupportedUnixExpiry(write)
	}
	return write.Validate()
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
