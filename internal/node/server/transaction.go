package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// The command server queues the commands of a transaction, and keeps the revisions of its watched keys. EXEC passes
// both to the backend as one EXECBATCH, so the connection between a gateway and a node has no state.

// Limits of one transaction. They keep EXECBATCH within the limits of a request.
const (
	maxTransactionCommands = 10_000
	maxWatchedKeys         = 1024
	// maxTransactionSize bounds the encoded commands, plus the watched keys with watchOverhead for each.
	maxTransactionSize = kv.MaxValueSize + 32<<10
	watchOverhead      = kv.MaxRevisionSize + 24
)

var (
	errExecAborted     = codedError("EXECABORT Transaction discarded because of previous errors.")
	errTransactionSize = fmt.Errorf("%w: a transaction may have at most %d commands, %d watched keys and %d bytes",
		resp.ErrLimit, maxTransactionCommands, maxWatchedKeys, maxTransactionSize)
)

// transaction is the state of a connection from its first WATCH or MULTI until EXEC, DISCARD, UNWATCH or RESET.
type transaction struct {
	watches watchSet
	// dataCommands holds the queued reads and writes, as requests in RESP.
	dataCommands []byte
	// localCommands are the queued commands that the command server answers itself.
	localCommands      []localCommand
	commandCount, size int
	// localOverhead is the memory of localCommands that size omits.
	localOverhead int
	// isAborted is true once a command has failed to be queued. refusal, unless nil, is the reply to all commands.
	isAborted bool
	refusal   error
	// hasRefusedCommand is true if a command got QUEUED in place of a retryable error. EXEC then fails like a watch.
	hasRefusedCommand bool
}

type localCommand struct {
	command   *command
	arguments [][]byte
	// index is the position among all commands of the transaction.
	index int
}

// The memory of a localCommand, with the spare capacity of its slice, and of each of its arguments.
const localCommandOverhead, argumentOverhead = 64, 24

func (t *transaction) addLocalCommand(local localCommand) {
	t.localCommands = append(t.localCommands, local)
	t.localOverhead += localCommandOverhead + len(local.arguments)*argumentOverhead
}

// getMemorySize returns the size that counts as buffer memory. t may be nil.
func (t *transaction) getMemorySize() int {
	if t == nil {
		return 0
	}
	return t.getSize() + t.localOverhead
}

func (c *connection) ensureTransaction() *transaction {
	if c.transaction == nil {
		c.transaction = &transaction{}
	}
	return c.transaction
}

// getSize returns the size that counts against maxTransactionSize. t may be nil.
func (t *transaction) getSize() int {
	if t == nil {
		return 0
	}
	return t.size + t.watches.size
}

// isAwaitingTransaction reports whether the next request must wait for a reply: EXEC needs the revisions
// of WATCH, and the local commands of a transaction can change how later requests are handled.
func (c *connection) isAwaitingTransaction() bool {
	return c.awaitsLocalCommands || c.mode == modeTransaction && c.transaction.watches.pendingCount > 0
}

func runMulti(c *connection, arguments [][]byte) error {
	refusal := c.checkTransactionRouting()
	if errors.Is(refusal, errNeedsMoreInput) {
		return refusal
	}
	t := c.ensureTransaction()
	c.wasMultiAlone = c.isSentAlone(arguments, "MULTI")
	if c.mode == modeCaching {
		t.refusal = errCaching
	}
	if c.mode = modeTransaction; refusal != nil {
		t.refusal, c.isEnding = refusal, c.node.MayLeaveRepliesUnread()
		return refusal
	}
	c.addReply([]byte("+OK\r\n"))
	return nil
}

// queueInTransaction takes a command whose name, arity and role are checked. As in Redis, other errors in
// its arguments become its reply within that of EXEC.
func (c *connection) queueInTransaction(command *command, arguments [][]byte) error {
	t, previousSize := c.transaction, len(c.transaction.dataCommands)
	switch {
	case command.run != nil:
		return codedError(fmt.Sprintf("ERR Command '%s' not allowed inside a transaction", command.name))
	case command.answer == nil:
		if err := c.locateKeys(command, arguments); err != nil {
			return err
		}
		if c.node == nil && command.isScript() {
			if err := c.checkLostScript(command, arguments); err != nil {
				return err
			}
			if err := expandScript(command, arguments, t.dataCommands); err != nil {
				return err
			}
		} else if c.node == nil && c.server.request.Slot == NoSlot {
			return codedError(fmt.Sprintf("CROSSSLOT '%s' reads all slots, and a transaction has one", command.name))
		}
	}
	switch {
	case t.isAborted:
	case command.answer == nil:
		t.dataCommands = resp.AppendCommand(t.dataCommands, arguments...)
		t.size += len(t.dataCommands) - previousSize
	default:
		t.addLocalCommand(localCommand{command, cloneArguments(arguments), t.commandCount})
		t.size += len(resp.AppendCommand(nil, arguments...))
	}
	if t.commandCount++; t.commandCount > maxTransactionCommands || t.getSize() > maxTransactionSize {
		return errTransactionSize
	}
	if c.withholdsQueuedReply = c.precedesWatchedExec(); !c.withholdsQueuedReply {
		c.addReply([]byte(queuedReply))
	}
	return nil
}

// abortTransaction follows each error. It makes the EXEC of an open transaction fail.
func (c *connection) abortTransaction() {
	if t := c.transaction; c.mode == modeTransaction {
		t.isAborted, t.dataCommands, t.localCommands, t.localOverhead = true, nil, nil, 0
	}
}

func (c *connection) endTransaction() { c.mode, c.transaction = modeNormal, nil }

func answerDiscard(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	if c.mode != modeTransaction {
		return nil, errors.New("DISCARD without MULTI")
	}
	c.endTransaction()
	return answerOK(c, output, arguments)
}

func runExec(c *connection, arguments [][]byte) error {
	if c.mode != modeTransaction {
		return errors.New("EXEC without MULTI")
	}
	t, version := c.transaction, c.version
	t.dropUnrelatedWatches()
	if c.endTransaction(); t.isAborted || t.refusal != nil || t.watches.hasFailedKey() {
		return errExecAborted
	}
	if t.hasRefusedCommand {
		c.addWithheldReply()
		c.addReply(resp.AppendNullArray(nil, version))
		return nil
	}
	localCommands := t.localCommands
	// The user may have lost rights since a command was queued. queueBatch checks the reads and writes.
	for _, local := range localCommands {
		if err := c.checkAccess(local.command, local.arguments); err != nil {
			return err
		}
	}
	filter := func(output, reply []byte) []byte { return c.appendExecReply(output, reply, version, localCommands) }
	if len(t.dataCommands) == 0 && len(t.watches.revisions) == 0 {
		c.addReply(filter(nil, resp.AppendArrayHeader(nil, 0)))
		return nil
	}
	if len(t.watches.revisions) > 0 {
		filter = failWatchAtRefusal(filter)
	}
	if c.awaitsLocalCommands = len(localCommands) > 0; c.withholdsQueuedReply {
		filter = c.prefixWithheldReply(filter)
	} else if c.wasMultiAlone && c.isSentAlone(arguments, "EXEC") {
		filter = c.closeIfUncertain(filter, t.size)
	}
	err := c.queueBatch(t.watches.appendArguments([][]byte{[]byte("EXECBATCH"), t.dataCommands}), filter)
	c.awaitsLocalCommands, c.withholdsQueuedReply = c.awaitsLocalCommands && err == nil, c.withholdsQueuedReply && err != nil
	return err
}

// appendExecReply takes the reply to EXECBATCH. If the transaction has executed, it runs localCommands and inserts their replies.
func (c *connection) appendExecReply(output, batchReply []byte, version resp.Version, localCommands []localCommand) []byte {
	c.awaitsLocalCommands = c.awaitsLocalCommands && len(localCommands) == 0
	replies, _, _ := resp.ParseReply(batchReply)
	if replies.Kind == resp.KindNull {
		return resp.AppendNullArray(output, version)
	}
	if replies.Kind != resp.KindArray {
		return append(output, batchReply...)
	}
	output = resp.AppendArrayHeader(output, replies.Count+len(localCommands))
	nextIndex, cost := 0, 0
	for _, local := range localCommands {
		remaining := replies.Bytes
		for ; nextIndex < local.index; nextIndex++ {
			replies.PopElement()
		}
		output = append(output, remaining[:len(remaining)-len(replies.Bytes)]...)
		extended, err := output, errReplyTooLarge
		if c.isEnding && local.command.isAllowedUnauthenticated {
			err = errWrongSecret // An earlier AUTH has failed, and a connection gets one guess.
		} else if cost < MaxReplySize {
			extended, err = local.command.answer(c, output, local.arguments)
		}
		if err != nil {
			extended = appendError(output, err)
		}
		output, nextIndex, cost = extended, nextIndex+1, cost+local.command.cost+len(extended)-len(output)
	}
	return append(output, replies.Bytes...)
}
