package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// EffectsProposer is the part of a Replica that only programs use.
type EffectsProposer interface {
	CopyKeys(copies *kv.KeyCopies) error
	ProposeEffects(write *writepolicy.Write, copies *kv.KeyCopies, waiter replica.WriteWaiter) error
	CountCompletedBatches() uint64
	ObserveReservations(getAge func(keySlot int) time.Duration)
}

// Program is a write whose reply and effects the leader computes before it proposes them, such as a script.
// It may run several times, and only the last run counts.
type Program interface {
	// Prepare precedes the copy of the keys for each run, on the replica's goroutine. It reports whether a run on that goroutine is worth trying.
	Prepare(state *kv.State) (mayRunInline bool)
	// Run executes the program. If isInline, it must end within about 100 µs.
	Run(workspace *kv.Workspace, isInline bool) ProgramResult
}

// ProgramResult is the outcome of one run.
type ProgramResult struct {
	// Reply is nil if an inline run has given up.
	Reply []byte
	// IsRefused means that Reply is an error that says nothing about the keys. Nothing is then proposed.
	IsRefused bool
	// Cost is what an inline run takes of the connection's quota.
	Cost int
}

// ProgramRequest is the argument of QueueProgram, which keeps references to its slices.
type ProgramRequest struct {
	Program Program
	// Keys are distinct. The program uses no others.
	Keys [][]byte
	// Fingerprint is equal for a request that the client has resent.
	Fingerprint []byte
	// Watches make the request conditional, like a transaction.
	Watches []kv.Watch
	// Write, unless nil, is proposed instead of the effects.
	Write *kv.Command
}

// maxInlineKeysSize is the size of the records beyond which a program runs in the background at once.
const maxInlineKeysSize = 32 << 10

// maxOvertakenCount results of a program may be invalidated. Its reservation excludes most causes after the first.
const maxOvertakenCount = 8

// conflictMessage is the reply if the effects of a program have found other records than the program, which takes a defect or corruption.
const conflictMessage = "ERR the script was not executed, because one of its keys changed unexpectedly: send it again"

var (
	errBlocked        = errors.New("the write waits for a program, or the program for a write")
	errProgramRefused = errors.New("the program has a reply and no effects")
	errOvertaken      = fmt.Errorf("the keys of the script have changed during each of its %d runs", maxOvertakenCount)
	errEffectsSize    = fmt.Errorf("%w: the keys that a script changes may hold at most %d bytes", resp.ErrLimit, kv.MaxValueSize)
)

// programRun is the state of a queued Program.
type programRun struct {
	ProgramRequest
	command Command
	copies  kv.KeyCopies
	// overtakenCount is the number of results that writes have invalidated.
	overtakenCount int
	// countedSize is the part of Request.retainedSize that the last run has left.
	countedSize int
	// hasBegun is true once beginProgram has accepted it.
	hasBegun bool
	// These belong to requestWorker.
	isInWorkerQueue, isReadyForWorker bool
	// While isInBackground, another goroutine owns the fields below it.
	isInBackground, needsBackground bool

	result ProgramResult
	// effects is the encoded command for result.
	effects  []byte
	addsData bool
	// stepKind is the result of the effects within a transaction.
	stepKind kv.ResultKind
}

// QueueProgram adds a write that request.Program computes.
func (s *Session) QueueProgram(request *ProgramRequest, version resp.Version, keySlot int) error {
	run := &programRun{ProgramRequest: *request, copies: kv.KeyCopies{Keys: request.Keys}}
	run.command = Command{AppendResult: run.appendResult, IsAllowedAtMemoryLimit: true}
	// This command is never proposed. It names the keys of the request, and identifies it after a refusal.
	placeholder := kv.Command{Op: kv.OpEffects, Keys: request.Keys, Values: [][]byte{request.Fingerprint}}
	if err := s.QueueWrite(&run.command, version, keySlot, &placeholder); err != nil {
		return err
	}
	s.queue.tail.program, s.queue.tail.returnsPrevious = run, true
	return nil
}

// RetainForLastRequest adds size to the memory of the request that was just queued.
func (s *Session) RetainForLastRequest(size int) {
	s.queue.tail.retainedSize += size
	s.queue.size += size
}

// runProgram returns nil once the next write, a program, has effects to propose.
func (s *Session) runProgram() error {
	g, run := s.group, s.nextWrite.program
	if !run.isInBackground {
		err := s.startProgram(run)
		if s.countProgramMemory(s.nextWrite); err != nil {
			return err
		}
	}
	switch {
	case run.isInBackground:
		return s.blockNextWrite()
	case run.result.IsRefused:
		return errProgramRefused
	case run.addsData:
		return writepolicy.CheckWrite(&writepolicy.Write{Command: run.effects}, g.Host.GetConditions())
	}
	return nil
}

// countProgramMemory drops the copies of a program that has no result, and adds what remains to the size of the queue.
func (s *Session) countProgramMemory(r *Request) {
	run, size := r.program, 0
	if !run.isInBackground {
		if run.result.Reply == nil {
			run.dropCopies()
		}
		size = run.copies.GetSize() + len(run.effects) + len(run.result.Reply)
	}
	r.retainedSize += size - run.countedSize
	s.queue.size += size - run.countedSize
	run.countedSize = size
}

func (r *programRun) dropCopies() { r.copies, r.effects = kv.KeyCopies{Keys: r.Keys}, nil }

// startProgram does nothing if run has a result.
func (s *Session) startProgram(run *programRun) error {
	g := s.group
	switch {
	case run.result.Reply != nil:
		return nil
	case run.overtakenCount == maxOvertakenCount:
		return errOvertaken
	case run.needsBackground && s.requestWorker(run) != nil:
		return errBlocked
	case s.connection.SuspendIfOverQuota():
		run.isReadyForWorker = false
		return errNoReplySpace
	}
	state := g.Replica.GetState()
	if !run.Program.Prepare(state) || SumValueSizes(state, run.Keys) > maxInlineKeysSize {
		if run.needsBackground = true; s.requestWorker(run) != nil {
			return errBlocked
		}
	}
	switch err := g.Replica.CopyKeys(&run.copies); {
	case errors.Is(err, kv.ErrUnpredictable):
		s.reserveSlot()
		return s.blockNextWrite()
	case errors.Is(err, kv.ErrCopiesSize):
		run.refuseProgram(err)
		return nil
	case err != nil:
		return err
	}
	if !run.needsBackground && run.copies.GetSize() <= maxInlineKeysSize {
		run.computeResult(&g.programs.inlineWorkspace, true)
	}
	s.connection.SpendQuota(run.result.Cost + run.copies.GetSize())
	if run.needsBackground = run.result.Reply == nil; run.needsBackground {
		return s.startInBackground(run)
	}
	return nil
}

func (s *Session) startInBackground(run *programRun) error {
	programs := &s.group.programs
	if err := s.requestWorker(run); err != nil {
		return err
	}
	// A program that has never finished may loop, so no write waits for it.
	if run.overtakenCount == 0 {
		s.releaseSlot()
	} else {
		s.reserveSlot()
	}
	programs.isWorkerBusy, run.isInBackground, run.needsBackground, run.isReadyForWorker = true, true, false, false
	s.group.RunInBackground(func() { run.computeResult(&programs.backgroundWorkspace, false) }, func() {
		// The worker is still busy, so the next program of this session cannot pass those that wait.
		if run.isInBackground = false; !s.isClosed {
			s.RunQueue()
			s.connection.ScheduleAdvance()
		}
		programs.releaseWorker()
	})
	return nil
}

// computeResult creates *workspace if it is nil.
func (r *programRun) computeResult(workspace **kv.Workspace, isInline bool) {
	if *workspace == nil {
		*workspace = kv.NewWorkspace()
	}
	(*workspace).LoadKeys(&r.copies)
	defer (*workspace).RemoveKeys()
	if r.result = r.Program.Run(*workspace, isInline); r.result.Reply == nil || r.result.IsRefused {
		return
	}
	effects, addsData := (*workspace).BuildEffects()
	if r.Write != nil {
		effects = *r.Write
	}
	if r.effects, r.addsData = kv.AppendCommand(nil, &effects), addsData; len(r.Watches) > 0 {
		r.effects = kv.AppendCommand(nil, &kv.Command{Op: kv.OpTransaction, Transaction: &kv.Transaction{Watches: r.Watches, Steps: [][]byte{r.effects}}})
	}
	if len(r.effects) > kv.MaxValueSize {
		r.refuseProgram(errEffectsSize)
	}
}

func (r *programRun) refuseProgram(err error) {
	r.result, r.effects = ProgramResult{Reply: resp.AppendError(nil, "ERR "+err.Error()), IsRefused: true}, nil
}

// proposeEffects makes the program of r run again if its keys have changed.
func (s *Session) proposeEffects(r *Request, write *writepolicy.Write) error {
	write.Command = r.program.effects
	err := s.group.Replica.ProposeEffects(write, &r.program.copies, r)
	defer s.countProgramMemory(r)
	if err == nil {
		r.program.dropCopies()
	}
	if !errors.Is(err, kv.ErrStaleCopies) {
		return err
	}
	r.program.result = ProgramResult{}
	r.program.overtakenCount++
	// It has had the worker, and does not wait for it a second time.
	r.program.needsBackground, r.program.isReadyForWorker = r.program.isInWorkerQueue, r.program.isInWorkerQueue
	s.reserveSlot()
	s.group.requestWake()
	return s.blockNextWrite()
}

// BeginSteps implements kv.TransactionObserver.
func (*programRun) BeginSteps(*kv.State) {}

// CompleteStep implements kv.TransactionObserver.
func (r *programRun) CompleteStep(_ *kv.State, result *kv.Result) { r.stepKind = result.Kind }

func (r *programRun) appendResult(output []byte, version resp.Version, result *kv.Result) []byte {
	switch {
	case result.Kind == kv.ResultNil:
		return resp.AppendNullArray(output, version)
	case result.Kind != kv.ResultOK || r.stepKind != kv.ResultOK:
		return resp.AppendError(output, conflictMessage)
	}
	return append(output, r.result.Reply...)
}
