package archive_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

// steppedShard lets a mover in the test process run one step at a time. It reads the records from copies of the shard.
type steppedShard struct {
	*slotlink.Link
	t       *testing.T
	options backup.Options
	shard   int
	// onStep runs after each applied step.
	onStep func(kv.StepKind)
}

func (s *steppedShard) copyShard() *kv.State {
	path, state := filepath.Join(s.t.TempDir(), "shard"), kv.NewState()
	_, err := backup.CopyShard(testcluster.NewContext(s.t), s.options, s.shard, path)
	require.NoError(s.t, err)
	file, err := os.Open(path)
	require.NoError(s.t, err)
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	require.NoError(s.t, err)
	require.NoError(s.t, reader.VisitChunks(state.RestoreChunk))
	return state
}

// copiedExport takes the chunks from one copy, and the effects from the feed of later ones.
type copiedExport struct {
	shard     *steppedShard
	state     *kv.State
	export    *kv.SlotExport
	last      kv.MoveStep
	isScanned bool
}

func (s *steppedShard) OpenExport(id kv.MoveID, stepSize int) (_ mover.Export, openStep kv.MoveStep, err error) {
	e := &copiedExport{shard: s, state: s.copyShard()}
	s.t.Cleanup(e.state.Close)
	e.export, openStep, err = e.state.BeginSlotExport(id, stepSize)
	e.last = kv.MoveStep{ID: id, NextPosition: openStep.Position}
	return e, openStep, err
}

func (e *copiedExport) ReadBatch(int) (batch kv.ExportBatch, err error) {
	if !e.isScanned {
		batch, err = e.state.ReadSlotExport(e.export, 1)
		e.isScanned = len(batch.Steps) > 0 && batch.Steps[0].IsLast
		return batch, err
	}
	state := e.shard.copyShard()
	defer state.Close()
	if e.last, err = state.ReadMoveEffects(e.last.ID, e.last.NextPosition, kv.MaxValueSize); err != nil {
		return batch, err
	}
	return kv.ExportBatch{Steps: []kv.MoveStep{e.last}, SourceTime: e.last.SourceTime}, nil
}

func (*copiedExport) Close() {}

func (s *steppedShard) ProposeRun(steps []kv.MoveStep) (isApplied bool, err error) {
	if isApplied, err = s.Link.ProposeRun(steps); isApplied {
		s.onStep(steps[0].Kind)
	}
	return isApplied, err
}

func (s *steppedShard) ProposeStep(step kv.MoveStep) (isApplied bool, err error) {
	if isApplied, err = s.Link.ProposeStep(step); isApplied {
		s.onStep(step.Kind)
	}
	return isApplied, err
}

// phaseLedger is the oracle: in phase N, each card has been debited 1 with each request ID below N.
type phaseLedger struct {
	*fixture
	debitCount int
	phases     []recordedPhase
}

type recordedPhase struct {
	name, time, backupDirectory string
	debitCount                  int
}

func (f *fixture) requireBalances(debitCount int) {
	t, path := f.t, filepath.Join(f.t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(t, "export", "--output", path, "--data-dir", string(f.Directory))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, cardCount, strings.Count(string(data), "\ncard:"), string(data))
	for index := range cardCount {
		require.Contains(t, string(data), fmt.Sprint("\ncard:", index, ",", initialBalance-debitCount, ","))
	}
}

// recordPhase checks the tools that read the cluster. Without isServed it sends no debits, which would wait for the next phase.
func (l *phaseLedger) recordPhase(name string, isServed bool) {
	if isServed {
		time.Sleep(2 * time.Millisecond) // The stamps must exceed the time of the previous phase.
		for index := range cardCount {
			l.executeCommands(fmt.Sprint("DEBIT card:", index, " 1 ", l.debitCount))
		}
		l.debitCount++
	}
	phase := recordedPhase{name, time.Now().Add(time.Millisecond).Format(time.RFC3339Nano), l.t.TempDir(), l.debitCount}
	testcluster.RequireSuccess(l.t, "backup", "--output", phase.backupDirectory, "--data-dir", string(l.Directory))
	l.requireBalances(l.debitCount)
	require.Equal(l.t, cardCount*l.debitCount, l.countOrderedDebits())
	l.phases = append(l.phases, phase)
}

// requireRestored repeats the first and the last debit, whose request IDs must have been restored with the balances.
func (p recordedPhase) requireRestored(t *testing.T, sourceFlags ...string) {
	restored := startFixture(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1}, sourceFlags...)
	testcluster.RequireSuccess(t, restored.buildArguments("restore")...)
	for index := range cardCount {
		restored.executeCommands(fmt.Sprint("DEBIT card:", index, " 1 0"), fmt.Sprint("DEBIT card:", index, " 1 ", p.debitCount-1))
	}
	restored.requireBalances(p.debitCount)
}

var stepNames = map[kv.StepKind]string{
	kv.StepBegin: "begin", kv.StepOpen: "open", kv.StepChunk: "chunk", kv.StepEffects: "effects", kv.StepRelease: "release",
	kv.StepActivate: "activate", kv.StepFinish: "finish", kv.StepCancel: "cancel", kv.StepDiscard: "discard",
}

// runMove records a phase after the first step of each of kinds. With kv.StepCancel among them, it cancels the move after its first chunk.
func (l *phaseLedger) runMove(admin *adminclient.Client, id kv.MoveID, slots slot.Set, source, target int, kinds map[kv.StepKind]bool) {
	var m *mover.Mover
	isCancelled := kinds[kv.StepCancel]
	onStep := func(kind kv.StepKind) {
		if kinds[kind] {
			delete(kinds, kind)
			l.recordPhase(stepNames[kind], kind != kv.StepRelease)
		}
		if isCancelled && kind == kv.StepChunk {
			m.Cancel(mover.ErrStalled)
		}
	}
	connectShard := func(shard int) (*steppedShard, mover.Status) {
		s := &steppedShard{admin.ConnectShard(l.t.Context(), shard), l.t, backup.Options{Client: admin, Logger: slog.Default(), Concurrency: 1}, shard, onStep}
		var status mover.Status
		testcluster.WaitUntil(l.t, func() (err error) {
			status, err = s.ReadStatus()
			return err
		})
		return s, status
	}
	sourceShard, sourceStatus := connectShard(source)
	targetShard, targetStatus := connectShard(target)
	m, err := mover.New(mover.Options{
		Plan:   mover.Plan{ID: id, Slots: slots, TargetShard: target, SourceEpoch: sourceStatus.Epoch, TargetEpoch: targetStatus.Epoch},
		Source: sourceShard, Target: targetShard, ExportID: 1, StallTimeout: time.Hour, StepSize: 32, IsCongested: func() bool { return false },
	})
	require.NoError(l.t, err)
	defer m.Close()
	for ctx, outcome := testcluster.NewContext(l.t), mover.OutcomePending; outcome == mover.OutcomePending; {
		var delay time.Duration
		outcome, delay, err = m.AdvanceMove(0)
		require.NoError(l.t, ctx.Err(), "the last error is %v", err)
		time.Sleep(delay)
	}
	delete(kinds, kv.StepActivate) // On a busy host, the source's leader may have proposed it.
	require.Empty(l.t, kinds, "these steps have not occurred")
}

// The source's leader completes a released move by itself after 200 ms, so the tools only start in that phase, and no case records a later step.
func TestEveryReaderAgreesWithTheLedgerInEachPhaseOfAMove(t *testing.T) {
	t.Parallel()
	movedSlots := slot.Set{{Last: slot.Count/2 - 1}}
	for name, test := range map[string]struct {
		isShrink bool
		kinds    []kv.StepKind
	}{
		"copy of a growth": {false, []kv.StepKind{kv.StepBegin, kv.StepOpen, kv.StepChunk, kv.StepEffects, kv.StepRelease}},
		"copy of a shrink": {true, []kv.StepKind{kv.StepChunk, kv.StepEffects, kv.StepRelease}},
		"cancelled growth": {false, []kv.StepKind{kv.StepCancel, kv.StepDiscard}},
		"end of a shrink":  {true, []kv.StepKind{kv.StepActivate}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &phaseLedger{fixture: startFixture(t, testcluster.Options{ShardCount: 1, ReplicaCount: 1}, "--archive", t.TempDir())}
			for index := range cardCount {
				l.executeCommands(fmt.Sprint("SET card:", index, " ", initialBalance))
			}
			l.startArchiver()
			source, target, firstSlots := 0, 1, "16383"
			if test.isShrink {
				source, target, firstSlots = 1, 0, movedSlots.String()
			}
			testcluster.RequireSuccess(t, "shard", "move", "--slots="+firstSlots, "--to=1", "--data-dir", string(l.Directory))
			admin, err := adminclient.NewClient(l.Topology).DiscoverClient(t.Context())
			require.NoError(t, err)
			kinds := map[kv.StepKind]bool{}
			for _, kind := range test.kinds {
				kinds[kind] = true
			}
			l.runMove(admin, 1000, movedSlots, source, target, kinds)
			l.recordPhase("end", true)

			_, output := l.waitUntilArchived()
			require.Equal(t, 1, strings.Count(output, "restorable from"), output)
			var restores sync.WaitGroup // Each waits for an election timeout.
			for _, phase := range l.phases {
				restores.Go(func() {
					t.Run(phase.name, func(t *testing.T) {
						phase.requireRestored(t, "--input", phase.backupDirectory)
						phase.requireRestored(t, append([]string{"--time", phase.time}, l.archiveFlags...)...)
					})
				})
			}
			restores.Wait()
		})
	}
}
