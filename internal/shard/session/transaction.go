package session

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// MaxTransactionCost bounds the stored values that one transaction reads or copies, in bytes, plus its Command.Cost.
const MaxTransactionCost = 16 << 20

var errTransactionCost = fmt.Errorf("%w: a transaction may read or copy at most %d bytes of stored values", resp.ErrLimit, MaxTransactionCost)

// Transaction is a sequence of commands that execute at one instant: in one log entry, or as one read if none writes.
// It keeps references to the arguments of its methods, and can be queued once.
type Transaction struct {
	logged kv.Transaction
	steps  []transactionStep
	// writtenSizes holds the size of each large value that a step sets. Later steps read rereadSize bytes of them.
	writtenSizes                  map[string]int
	rereadSize, readArgumentCount int
	// command describes the transaction as one request.
	command    Command
	version    resp.Version
	hasPayment bool
	// reply holds the replies to the first answeredCount steps, which have had the given cost without their bytes.
	reply               []byte
	answeredCount, cost int
}

// transactionStep is a read with its arguments, a write, or, without a command, a fixed reply.
type transactionStep struct {
	command   *Command
	arguments [][]byte
	reply     []byte
}

// AddWatch makes the transaction conditional.
func (t *Transaction) AddWatch(watch kv.Watch) { t.logged.Watches = append(t.logged.Watches, watch) }

// GetWatches returns the arguments of AddWatch.
func (t *Transaction) GetWatches() []kv.Watch { return t.logged.Watches }

// AddRead adds a read. arguments excludes the command name.
func (t *Transaction) AddRead(command *Command, arguments [][]byte) {
	t.steps = append(t.steps, transactionStep{command: command, arguments: arguments})
	t.readArgumentCount += len(arguments)
	for _, argument := range arguments {
		t.rereadSize += t.writtenSizes[string(argument)]
	}
}

// AddWrite adds a copy of a valid write.
func (t *Transaction) AddWrite(command *Command, write *kv.Command) {
	t.steps = append(t.steps, transactionStep{command: command})
	t.logged.Steps = append(t.logged.Steps, kv.AppendCommand(nil, write))
	t.hasPayment = t.hasPayment || writepolicy.IsPayment(write)
	const minTrackedSize = 64
	for index, value := range write.Values {
		if len(value) >= minTrackedSize && index < len(write.Keys) {
			if t.writtenSizes == nil {
				t.writtenSizes = map[string]int{}
			}
			key := string(write.Keys[index])
			t.writtenSizes[key] = max(t.writtenSizes[key], len(value))
		}
	}
}

// AddReply adds a command whose reply is known, such as an error about its arguments.
func (t *Transaction) AddReply(reply []byte) {
	t.steps = append(t.steps, transactionStep{reply: reply})
}

// QueueTransaction adds t, unless its encoding exceeds kv.MaxCommandSize. Its reply is that of EXEC.
func (s *Session) QueueTransaction(t *Transaction, version resp.Version, keySlot int) error {
	t.version = version
	if len(t.logged.Steps) == 0 {
		s.queueReadOnlyTransaction(t, keySlot)
		return nil
	}
	t.command = Command{AppendResult: t.appendResult, IsAllowedAtMemoryLimit: !slices.ContainsFunc(t.steps, func(step transactionStep) bool {
		return step.isWrite() && !step.command.IsAllowedAtMemoryLimit
	})}
	if err := s.QueueWrite(&t.command, version, keySlot, &kv.Command{Op: kv.OpTransaction, Transaction: &t.logged}); err != nil {
		return err
	}
	r := s.queue.tail
	r.transaction, r.copiesValue, r.returnsPrevious, t.logged = t, true, true, kv.Transaction{}
	s.beginIDRead(r, t.listIDNames())
	if t.hasPayment {
		s.markPayment(r)
	}
	r.retainedSize = t.measureSize()
	s.queue.size += r.retainedSize
	return nil
}

func (s *Session) queueReadOnlyTransaction(t *Transaction, keySlot int) {
	t.command = Command{AppendRead: t.appendRead, ReadsOnlyValues: true, EstimateExtraCost: func(state *kv.State, _ [][]byte) int { return t.estimateExtraCost(state) }}
	var arguments [][]byte
	for _, watch := range t.logged.Watches {
		arguments = append(arguments, watch.Key)
	}
	hasKeys := len(arguments) > 0
	for _, step := range t.steps {
		if step.command != nil {
			arguments, hasKeys = append(arguments, step.arguments...), hasKeys || !step.command.IsKeyless
			t.command.ReadsOnlyValues = t.command.ReadsOnlyValues && step.command.ReadsOnlyValues
			t.command.Cost += step.command.Cost
		}
	}
	t.command.IsKeyless = !hasKeys
	s.QueueRead(&t.command, t.version, keySlot, arguments)
	s.beginIDRead(s.queue.tail, t.listIDNames())
	s.queue.tail.retainedSize = t.measureSize()
	s.queue.size += s.queue.tail.retainedSize
}

func (s transactionStep) isWrite() bool { return s.command != nil && s.command.AppendResult != nil }

// measureSize returns the approximate memory of the steps.
func (t *Transaction) measureSize() (size int) {
	for _, step := range t.steps {
		size += 3*sliceHeaderSize + len(step.reply)
		for _, argument := range step.arguments {
			size += sliceHeaderSize + len(argument)
		}
	}
	return size
}

// measureReads returns the cost of the reads, judging by the present values.
func (t *Transaction) measureReads(state *kv.State) (cost int) {
	for _, step := range t.steps {
		if step.command != nil {
			cost += step.command.Cost + SumValueSizes(state, step.arguments)
		}
	}
	return cost + t.rereadSize
}

// checkTransactionCost returns the cost of the reads of the next write, r, if it may be proposed. copySize estimates its copies.
func (s *Session) checkTransactionCost(r *Request, copySize int) (readCost int, err error) {
	t, state := r.transaction, s.group.Replica.GetState()
	if t.readArgumentCount*s.largestProposalSize >= MaxTransactionCost/16 {
		return 0, errNoReplySpace // The writes in flight could change the cost of its reads considerably.
	}
	if s.proposedCount > 0 && t.estimateExtraCost(state) >= maxOrderedReadCost {
		return 0, errNoReplySpace // Its reads could not wait for a quota.
	}
	switch readCost = t.measureReads(state); {
	case copySize+readCost <= MaxTransactionCost:
		return readCost, nil
	case new(kv.CopyEstimator).EstimateCopySize(r.data, state, 0)+readCost > MaxTransactionCost:
		return 0, errTransactionCost
	}
	// For the unapplied writes of its keys, the estimate is only an upper bound.
	s.reserveSlot()
	return 0, s.blockNextWrite()
}

func (t *Transaction) estimateExtraCost(state *kv.State) (cost int) {
	for _, step := range t.steps {
		cost += step.command.estimateExtraCost(state, step.arguments)
	}
	return cost
}

func (t *Transaction) appendRead(output []byte, state *kv.State, r *Request) []byte {
	if t.measureReads(state) > MaxTransactionCost {
		return resp.AppendError(output, "EXECABORT "+errTransactionCost.Error())
	}
	if !state.CheckWatches(t.logged.Watches) {
		return resp.AppendNullArray(output, t.version)
	}
	t.BeginSteps(state)
	if r.ExtraCost = t.cost - t.command.Cost; t.cost > MaxTransactionCost {
		t.reply = resp.AppendError(nil, "EXECABORT "+errTransactionCost.Error())
	}
	output, t.reply = append(output, t.reply...), nil
	return output
}

// BeginSteps implements kv.TransactionObserver.
func (t *Transaction) BeginSteps(state *kv.State) {
	t.reply, t.answeredCount, t.cost = resp.AppendArrayHeader(nil, len(t.steps)), 0, 0
	if !defect.TransactionReadsLate || t.command.AppendRead != nil {
		t.answerUntilWrite(state)
	}
}

// CompleteStep implements kv.TransactionObserver.
func (t *Transaction) CompleteStep(state *kv.State, result *kv.Result) {
	if defect.TransactionReadsLate {
		t.answerUntilWrite(state)
	}
	t.reply = t.steps[t.answeredCount].command.AppendResult(t.reply, t.version, result)
	t.answeredCount++
	t.answerUntilWrite(state)
}

// answerUntilWrite answers the steps before the next write. Other connections can have enlarged values since measureReads, and the
// writes are committed by now, so only the reads beyond the limit fail.
func (t *Transaction) answerUntilWrite(state *kv.State) {
	for ; t.answeredCount < len(t.steps) && !t.steps[t.answeredCount].isWrite(); t.answeredCount++ {
		switch step := &t.steps[t.answeredCount]; {
		case step.command == nil:
			t.reply = append(t.reply, step.reply...)
		case len(t.reply)+t.cost > MaxTransactionCost+kv.MaxValueSize:
			t.reply = resp.AppendError(t.reply, "ERR "+errTransactionCost.Error())
		default:
			read := Request{Version: t.version, Arguments: step.arguments}
			t.reply = step.command.AppendRead(t.reply, state, &read)
			t.cost += step.command.Cost + read.ExtraCost
		}
	}
}

func (t *Transaction) appendResult(output []byte, version resp.Version, result *kv.Result) []byte {
	switch {
	case result.Kind == kv.ResultNil:
		return resp.AppendNullArray(output, version)
	case result.Kind != kv.ResultOK || t.answeredCount != len(t.steps):
		return resp.AppendError(output, uncertainMessage)
	}
	return append(output, t.reply...)
}
