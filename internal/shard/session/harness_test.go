package session

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	selfID             raft.NodeID = 1
	testRequestTimeout             = 1500 * time.Millisecond
)

var (
	testKey    = []byte("counter")
	getCommand = Command{ReadsOnlyValues: true, AppendRead: func(output []byte, state *kv.State, r *Request) []byte {
		value, _ := state.GetValue(r.Arguments[0])
		return resp.AppendSimpleString(output, string(value))
	}}
	incrementCommand = Command{AppendResult: func(output []byte, _ resp.Version, result *kv.Result) []byte {
		return resp.AppendInteger(output, result.Integer)
	}}
)

type proposal struct {
	command []byte
	waiter  replica.WriteWaiter
}

// harness is the Replica, Host and Connection of one session. It starts as a leader that holds a lease.
type harness struct {
	// slotOwner is the address of another shard that has every slot, or empty.
	slotOwner       string
	EffectsProposer // nil: the simulator runs programs on real replicas
	SlotOwner       // nil: the simulator moves slots between real replicas

	t       *testing.T
	group   Group
	session Session
	output  []byte
	now     clock.Instant
	// increment is the amount of each write.
	increment int64

	state       *kv.State
	route       replica.Route
	hasLease    bool
	proposals   []proposal
	readWaiters []replica.ReadWaiter
	// pendingKey, unless empty, is written by a pending entry.
	pendingKey           string
	canReadWithoutLeader bool
	// admissionErr is the result of a proposal while maxProposalCount are in flight.
	admissionErr     error
	maxProposalCount int
	isPaced          bool
	progressTime     clock.Instant
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, state: kv.NewSeededState(1), hasLease: true, increment: 1}
	t.Cleanup(h.state.Close)
	h.group.Options = Options{ID: selfID, Address: "node:1", RequestTimeout: testRequestTimeout, Replica: h, Host: h, Counters: &Counters{}}
	h.session.Init(&h.group, h, &h.output)
	h.changeRoute(replica.Route{Leader: selfID, Term: 1})
	return h
}

func (h *harness) GetState() *kv.State              { return h.state }
func (*harness) PrepareIDRead(*replica.IDRead) bool { return true }
func (*harness) EndIDRead(*replica.IDRead)          {}
func (h *harness) GetRoute() replica.Route          { return h.route }
func (h *harness) CheckLease() bool                 { return h.hasLease && h.route.Leader == selfID }

func (*harness) IsStateReadable() bool       { return true }
func (*harness) EstimateCopySize([]byte) int { return 0 }

func (h *harness) HasPendingEntries() bool      { return h.pendingKey != "" }
func (h *harness) IsKeyPending(key []byte) bool { return h.pendingKey == string(key) }

func (h *harness) WaitForLeaderlessRead(waiter replica.LeaderlessReadWaiter) error {
	if !h.canReadWithoutLeader {
		return replica.ErrNotLeader
	}
	h.readWaiters = append(h.readWaiters, waiter)
	return nil
}

func (h *harness) WaitForQuorumRead(waiter replica.ReadWaiter) error { return h.WaitForRead(waiter) }

func (h *harness) WaitForRead(waiter replica.ReadWaiter) error {
	if h.route.Leader != selfID {
		return replica.ErrNotLeader
	}
	h.readWaiters = append(h.readWaiters, waiter)
	return nil
}

func (h *harness) ProposeWrite(write *writepolicy.Write, waiter replica.WriteWaiter) error {
	if h.isPaced && write.Class == writepolicy.Bulk {
		return replica.ErrPaced
	}
	if h.admissionErr != nil && len(h.proposals) >= h.maxProposalCount {
		return h.admissionErr
	}
	h.proposals = append(h.proposals, proposal{slices.Clone(write.Command), waiter})
	return nil
}

func (h *harness) GetTimeSinceProgress() time.Duration { return h.now.Sub(h.progressTime) }

func (h *harness) Now() clock.Instant       { return h.now }
func (h *harness) FindSlotOwner(int) string { return h.slotOwner }
func (*harness) GuessLeader() string        { return "peer:1" }

func (h *harness) GetConditions() writepolicy.Conditions { return writepolicy.Conditions{Now: h.now} }

func (*harness) FindOtherLeader(route replica.Route) string {
	if route.Leader == raft.None || route.Leader == selfID {
		return ""
	}
	return fmt.Sprint("node:", route.Leader)
}

func (*harness) GetInputDelay() (_, _ time.Duration) { return 0, 0 }
func (h *harness) CountUnsent() int                  { return len(h.output) }
func (*harness) GetUnsentLimit() int                 { return maxOrderedReplySize }
func (*harness) IsOutputFull() bool                  { return false }
func (*harness) GetQuota() int                       { return math.MaxInt }
func (*harness) SpendQuota(int)                      {}
func (*harness) EndQuota()                           {}
func (*harness) DeferBulkRead(int) bool              { return false }
func (*harness) HasFullQuota() bool                  { return true }
func (*harness) SuspendIfOverQuota() bool            { return false }
func (*harness) ScheduleAdvance()                    {}
func (*harness) SchedulePoll()                       {}
func (*harness) FinishCallback()                     {}

func (h *harness) changeRoute(route replica.Route) {
	h.route = route
	h.group.HandleRouteChange()
}

// advanceTime then runs the session, as an iteration of the event loop does.
func (h *harness) advanceTime(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.group.AdmitThrottledWrites()
	h.session.RunQueue()
}

// sendPipeline sends one input, with an increment of testKey for each 'W' and a read for each 'R'.
func (h *harness) sendPipeline(pipeline string) {
	for _, kind := range pipeline {
		if keys := [][]byte{testKey}; kind == 'R' {
			h.session.QueueRead(&getCommand, resp.Version2, 0, keys)
		} else {
			require.NoError(h.t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: keys, Amount: h.increment}))
		}
	}
	h.session.FinishInput(len(pipeline), 0, false)
	h.session.RunQueue()
}

// completeWrites ends the oldest count proposals with outcome, and applies them if it is nil.
func (h *harness) completeWrites(count int, outcome error) {
	for _, completed := range h.proposals[:count] {
		var result kv.Result
		if outcome == nil {
			completed.waiter.PrepareApply()
			require.NoError(h.t, h.state.ApplyCommand(completed.command, &result))
		}
		completed.waiter.CompleteWrite(&result, outcome)
	}
	h.proposals = h.proposals[count:]
	h.advanceTime(0)
}

// expectReplies takes all output, and compares each reply with its prefix.
func (h *harness) expectReplies(expectedPrefixes ...string) {
	h.t.Helper()
	actual := slices.Collect(strings.Lines(string(h.output)))
	h.output = nil
	require.True(h.t, slices.EqualFunc(actual, expectedPrefixes, strings.HasPrefix), "expected %q, actual %q", expectedPrefixes, actual)
}

func (*harness) IsSlotChanging(int) bool { return false }
