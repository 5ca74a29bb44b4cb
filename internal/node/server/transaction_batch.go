package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

var errMalformedBatch = errors.New("argument 1 of EXECBATCH must be a sequence of complete reads and writes in RESP")

func runBatch(c *connection, arguments [][]byte) error { return c.queueBatch(arguments, nil) }

// queueBatch validates "EXECBATCH commands [key revision ...]", and passes it to the session as one request.
func (c *connection) queueBatch(arguments [][]byte, filter session.ReplyFilter) (err error) {
	if len(arguments)%2 != 0 {
		return newArityError("execbatch")
	}
	batch := DataRequest{Arguments: arguments, Version: c.version, FilterReply: filter, command: commandsByName["execbatch"], transaction: &session.Transaction{}}
	for index := 2; index < len(arguments); index += 2 {
		batch.Keys = append(batch.Keys, arguments[index])
		pair := cloneArguments(arguments[index : index+2])
		batch.transaction.AddWatch(kv.Watch{Key: pair[0], Revision: pair[1]})
	}
	if c.rules != nil && len(batch.Keys) > 0 {
		if err := c.checkAccess(commandsByName["revision"], append([][]byte{[]byte("watch")}, batch.Keys...)); err != nil {
			return err
		}
	}
	addStep := func(step [][]byte) error {
		err := c.addBatchStep(&batch, step)
		if err == nil && c.node == nil {
			batch.steps.addStep(&c.server.request)
		}
		return err
	}
	if err := visitBatchSteps(arguments[1], addStep); err != nil {
		return err
	}
	if batch.Slot, err = findSlot(batch.Keys); err != nil {
		return err
	}
	c.SpendQuota(len(arguments[1]))
	if batch.program != nil {
		return c.queueProgram(&batch, batch.program)
	}
	c.forwardRules(&batch)
	return c.session.QueueRequest(&batch)
}

// visitBatchSteps calls visit with the arguments of each of commands, until it returns an error.
func visitBatchSteps(commands []byte, visit func(arguments [][]byte) error) (err error) {
	var parser resp.RequestParser
	var stepArguments [][]byte
	var size int
	for stepCount := 0; len(commands) > 0; commands = commands[size:] {
		if stepCount++; stepCount > maxTransactionCommands {
			return errTransactionSize
		}
		if commands[0] != '*' {
			return errMalformedBatch
		}
		if stepArguments, size, err = parser.ParseRequest(commands, stepArguments); err != nil || len(stepArguments) == 0 {
			return errMalformedBatch
		}
		if err := visit(stepArguments); err != nil {
			return err
		}
	}
	return nil
}

// addBatchStep returns an error only if the whole batch must fail.
func (c *connection) addBatchStep(batch *DataRequest, arguments [][]byte) error {
	command, arguments, err := c.authorizeCommand(findCommand(arguments[0]), arguments)
	if err != nil {
		return err
	}
	if command.read == nil && command.parseWrite == nil && !command.isScript() {
		return fmt.Errorf("%w, but has '%s'", errMalformedBatch, command.name)
	}
	if err := c.locateKeys(command, arguments); err != nil {
		return err
	}
	step := &c.server.request
	batch.Keys = append(batch.Keys, step.Keys...)
	if command.isScript() {
		batch.program = c.newProgram()
		return nil
	}
	if command.read != nil {
		batch.transaction.AddRead(&command.execution, cloneArguments(arguments[1:]))
		return nil
	}
	if err := c.parseWrite(step); err != nil {
		batch.transaction.AddReply(appendError(nil, err))
		return nil
	}
	batch.transaction.AddWrite(&command.execution, step.write)
	batch.write = &transactionWrite
	return c.checkArrival(step.write)
}

// transactionWrite marks a DataRequest as a write without a request ID.
var transactionWrite = kv.Command{Op: kv.OpTransaction}
