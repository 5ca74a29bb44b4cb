package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/node/script"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// scriptCache is shared by the event loops of a gateway, because a client's connections reach any of them.
var scriptCache script.Cache

var errScriptSize = fmt.Errorf("%w: the maximum script size is %d bytes", resp.ErrLimit, kv.MaxScriptSize)

func listEvalCommands() []command {
	return []command{
		{name: "eval", arity: -3, role: roleWrite, keys: scriptKeys, evalName: "eval"},
		{name: "evalsha", arity: -3, role: roleWrite, keys: scriptKeys, evalName: "eval"},
		{name: "eval_ro", arity: -3, role: roleRead, keys: scriptKeys, evalName: "eval_ro"},
		{name: "evalsha_ro", arity: -3, role: roleRead, keys: scriptKeys, evalName: "eval_ro"},
	}
}

func (c *command) isScript() bool { return c.evalName != "" }

// findScript returns the script that the first argument of command states, or nil for a digest that is not cached.
func findScript(command *command, argument []byte) (*script.Script, error) {
	switch {
	case len(argument) > kv.MaxScriptSize:
		return nil, errScriptSize
	case command.name == command.evalName:
		return scriptCache.AddScript(argument), nil
	}
	return scriptCache.FindScript(normalizeDigest(argument)), nil
}

func normalizeDigest(argument []byte) string { return string(bytes.ToLower(argument)) }

// expandScript replaces, on a gateway, the digest of a known script by its source. Clients assume that a script that
// has run on one key is known for all. A transaction needs each source once, so queuedCommands is what it holds already.
func expandScript(command *command, arguments [][]byte, queuedCommands []byte) error {
	found, err := findScript(command, arguments[1])
	if found != nil && command.name != command.evalName &&
		(queuedCommands == nil || !bytes.Contains(queuedCommands, resp.AppendBulk(resp.AppendBulk(nil, command.evalName), found.Source))) {
		arguments[0], arguments[1] = []byte(command.evalName), found.Source
	}
	return err
}

// queueScript validates EVAL or one of its variants, and passes it to the session.
func (c *connection) queueScript(command *command, arguments [][]byte) error {
	if err := c.locateKeys(command, arguments); err != nil {
		return err
	}
	if c.node == nil {
		request, name, digest := c.server.request, arguments[0], arguments[1]
		if err := expandScript(command, arguments, nil); err != nil {
			return err
		}
		if err := c.queueProgram(&request, c.newProgram()); !errors.Is(err, resp.ErrLimit) {
			return err
		}
		arguments[0], arguments[1] = name, digest // The request has no space for the source, which the shard may know.
	}
	return c.queueProgram(&c.server.request, c.newProgram())
}

func (c *connection) newProgram() *scriptProgram {
	return &scriptProgram{version: c.version, clientName: c.name}
}

// queueProgram lets any shard run a program without keys.
func (c *connection) queueProgram(request *DataRequest, program *scriptProgram) error {
	switch request.write, request.program = &programWrite, program; {
	case request.Slot != NoSlot:
	case c.node == nil:
		request.Slot = int(c.id * 7919 % slot.Count)
	case len(c.node.server.slots) > 0:
		request.Slot = c.node.server.slots[0].First
	}
	if program.write == nil {
		program.access = c.newExecutionAccess()
		c.forwardRules(request)
	}
	return c.session.QueueRequest(request)
}

// programWrite marks a DataRequest as a write without a request ID.
var programWrite = kv.Command{Op: kv.OpEffects}

// addSteps adds the commands of a valid script or EXECBATCH. Only a node needs them.
func (p *scriptProgram) addSteps(source *DataRequest) error {
	switch {
	case source.command.isScript():
		return p.addStep(source.command, source.Arguments)
	case source.transaction != nil:
		p.isTransaction, p.watches = true, source.transaction.GetWatches()
		return visitBatchSteps(source.Arguments[1], func(arguments [][]byte) error { return p.addStep(findCommand(arguments[0]), arguments) })
	}
	return nil
}

func (n *nodeSession) queueProgram(source *DataRequest, keySlot int) error {
	program := source.program
	if err := program.addSteps(source); err != nil {
		return err
	}
	program.runners = &n.server.scriptRunners
	program.runners.loop = n.connection.socket.GetLoop()
	request := session.ProgramRequest{Program: program, Watches: program.watches, Write: program.write}
	var fingerprint xxhash.Digest
	fingerprint.Reset()
	size := 0
	for _, step := range program.steps {
		request.Keys = append(request.Keys, step.keys...)
		for _, argument := range step.arguments {
			_, _ = fingerprint.Write(argument) // It cannot fail.
			size += len(argument) + sliceHeaderSize
		}
		if step.script != nil {
			size += len(step.script.Source)
		}
	}
	request.Keys, request.Fingerprint = sortKeys(request.Keys), binary.LittleEndian.AppendUint64(nil, fingerprint.Sum64())
	err := n.QueueProgram(&request, program.version, keySlot)
	if err == nil {
		n.RetainForLastRequest(size)
	}
	return err
}

const sliceHeaderSize = 24

// sortKeys also removes duplicates.
func sortKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
