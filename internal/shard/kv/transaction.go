package kv

import (
	"iter"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OpTransaction uses Transaction. It returns Nil and changes nothing unless all of its watches hold. Otherwise it
// executes every step, whatever their results, and returns OK. Keys is encoded as empty, and DecodeCommand sets it
// to the keys of all steps.
const OpTransaction Op = 32

// The row is added in init because the steps refer back to the table.
func init() {
	operations[OpTransaction] = operation{
		version: raft.FeatureVersionTransactions, isMultiKey: true, fields: []field{fieldTransaction}, execute: (*State).executeTransaction,
	}
}

// Transaction is a conditional sequence of commands.
type Transaction struct {
	Watches []Watch
	// Steps holds values of AppendCommand. None is an OpTransaction.
	Steps [][]byte
}

func appendTransaction(buffer []byte, transaction *Transaction) []byte {
	buffer = wire.AppendUint(buffer, len(transaction.Watches))
	for _, watch := range transaction.Watches {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, watch.Key), watch.Revision)
	}
	return appendList(buffer, transaction.Steps)
}

// readTransaction sets command.Transaction and command.Keys. It fails if any step is malformed.
func readTransaction(reader *wire.Reader, command *Command) {
	transaction := &Transaction{}
	for range reader.ReadCount(2) {
		transaction.Watches = append(transaction.Watches, Watch{Key: reader.ReadBytes(), Revision: reader.ReadBytes()})
	}
	transaction.Steps = readList(reader, nil)
	command.Transaction, command.Keys = transaction, command.Keys[:0]
	var step Command
	for index, encoded := range transaction.Steps {
		if stepReader := wire.NewReader(encoded); readOp(&stepReader) == OpTransaction {
			reader.Fail("step %d of a transaction is a transaction", index)
			return
		}
		if err := DecodeCommand(encoded, &step); err != nil {
			reader.Fail("step %d of a transaction: %v", index, err)
			return
		}
		command.Keys = append(command.Keys, step.Keys...)
	}
}

// decodeSteps yields the steps of a result of readTransaction, in one reused Command.
func (t *Transaction) decodeSteps() iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		var step Command
		for _, encoded := range t.Steps {
			if err := DecodeCommand(encoded, &step); err != nil {
				panic("kv: a step that readTransaction has accepted is malformed: " + err.Error())
			}
			if !yield(&step) {
				return
			}
		}
	}
}

// ListSteps yields the steps of a decoded transaction in one reused Command, and any other command itself.
func (c *Command) ListSteps() iter.Seq[*Command] {
	if c.Op == OpTransaction {
		return c.Transaction.decodeSteps()
	}
	return func(yield func(*Command) bool) { yield(c) }
}

// TransactionObserver sees the state between the steps of a transaction. It must not change that state.
type TransactionObserver interface {
	// BeginSteps runs before the first step, if the watches hold.
	BeginSteps(state *State)
	// CompleteStep runs after each step. result is valid only during the call.
	CompleteStep(state *State, result *Result)
}

// ObserveTransaction sets the observer of the next command, which must be an OpTransaction.
func (s *State) ObserveTransaction(observer TransactionObserver) { s.observer = observer }

func (s *State) executeTransaction(command *Command) Result {
	observer := s.observer
	s.observer = nil
	if !s.CheckWatches(command.Transaction.Watches) {
		return Result{Kind: ResultNil}
	}
	if observer != nil {
		observer.BeginSteps(s)
	}
	var result Result
	for step := range command.Transaction.decodeSteps() {
		if result = s.executeCommand(step); observer != nil {
			observer.CompleteStep(s, &result)
		}
	}
	return Result{Kind: ResultOK}
}

// getTransactionVersion is GetRequiredVersion for an OpTransaction.
func getTransactionVersion(encoded []byte) raft.FeatureVersion {
	var command Command
	if DecodeCommand(encoded, &command) != nil {
		return raft.NewestFeatureVersion + 1
	}
	version := raft.FeatureVersionTransactions
	for _, step := range command.Transaction.Steps {
		version = max(version, GetRequiredVersion(step))
	}
	return version
}
