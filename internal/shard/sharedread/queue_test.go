package sharedread

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// testLeader publishes a table, and reads it through a Queue whose waiters are names.
type testLeader struct {
	t         *testing.T
	memory    []byte
	now       clock.Instant
	state     *kv.State
	published kv.PublishedState
	commits   grant.CommitTable
	offer     Offer
	reader    *Reader
	queue     *Queue[string]
	results   []string
}

func (l *testLeader) GetBytes() []byte   { return l.memory }
func (*testLeader) Close()               {}
func (l *testLeader) Now() clock.Reading { return clock.Reading{Raw: l.now, Boot: l.now} }

func newTestLeader(t *testing.T) *testLeader {
	l := &testLeader{t: t, memory: make([]byte, kv.ComputeSharedSize(1<<16)), state: kv.NewSeededState(1), offer: Offer{Term: 1}}
	l.state.ShareKeys(func() kv.SharedMemory { return l })
	l.offer.SetSlots(slot.NewEvenMap(1).GetSlots(0))
	l.queue = NewQueue(Options[string]{Clock: l, IsClockRunning: func() bool { return true }, FinishRequest: func(name *string, result *Result) {
		text := []string{"", "declined", "unavailable", "uncertain", "busy"}[result.Status]
		for index := 0; text == "" && index < len(result.Values); index++ {
			*name += "=" + string(result.Values[index].GetValue())
		}
		l.results = append(l.results, strings.TrimSpace(*name+" "+text))
	}})
	var err error
	l.reader, err = NewReader(&l.offer, l.memory, func() bool { return true }, &l.commits)
	require.NoError(t, err)
	l.now = 1
	l.published = kv.PublishedState{AppliedIndex: 1, CommitIndex: 1, Lease: raft.SharedLease{
		Term: 1, Start: l.Now(), Expiry: clock.Reading{Raw: 1e9, Boot: 1e9}, MaxWindow: time.Second,
	}}
	return l
}

func encodeSet(key, value string) []byte {
	return kv.AppendCommand(nil, &kv.Command{Op: kv.OpMSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte(value)}})
}

// applySet leaves the table locked.
func (l *testLeader) applySet(key, value string) {
	require.NoError(l.t, l.state.ApplyCommand(encodeSet(key, value), new(kv.Result)))
	l.published.AppliedIndex++
}

// publishKeys publishes one pending and one proposed entry, unless its key is empty.
func (l *testLeader) publishKeys(pendingKey, proposedKey string) {
	describeEntry := func(key string, index raft.Index) (kv.PendingEntries, raft.Index) {
		if key == "" {
			return kv.PendingEntries{}, index
		}
		entry, keys := raft.Entry{Index: index + 1, Type: raft.EntryCommands, Data: wire.AppendBytes(nil, encodeSet(key, ""))}, new(kv.PendingKeys)
		entry.EnsureChecksum()
		keys.AddEntry(&entry)
		return kv.PendingEntries{Keys: keys}, entry.Index
	}
	var pending, proposed kv.PendingEntries
	pending, l.published.CommitIndex = describeEntry(pendingKey, l.published.AppliedIndex)
	proposed, l.published.DelegatedIndex = describeEntry(proposedKey, l.published.CommitIndex)
	l.state.PublishKeys(l.published, pending, proposed)
}

// requireResults adds one read for each comma-separated list of keys, and runs the queue.
func (l *testLeader) requireResults(expected string, window time.Duration, reads ...string) {
	l.t.Helper()
	for _, keys := range reads {
		require.True(l.t, l.queue.AddRequest(l.reader, bytes.Split([]byte(keys), []byte(",")), window, keys))
	}
	l.queue.RunQueue()
	require.Equal(l.t, expected, strings.Join(l.results, "; "))
	l.results = nil
}

func TestHeldReadDelaysOnlyItsSlotAndIgnoresLaterCommits(t *testing.T) {
	l := newTestLeader(t)
	l.applySet("{a}1", "old")
	l.requireResults("", Untimed, "b")
	l.publishKeys("{a}1", "")
	l.requireResults("b=; {a}2=; c=", Untimed, "{a}2", "{a}1", "{a}3", "c")
	l.applySet("{a}1", "new")
	l.publishKeys("{a}1", "")
	l.requireResults("{a}1=new; {a}3=", Untimed, "{a}2,{a}1")
	l.now = l.now.Add(StallTimeout)
	l.requireResults("{a}2,{a}1 declined; {a}1 declined; b=", Untimed, "{a}1", "b")
}

func TestStallTimeoutFollowsTheWaitsOfRecentReads(t *testing.T) {
	l := newTestLeader(t)
	l.published.Lease.Expiry = clock.Reading{Raw: 1e10, Boot: 1e10}
	holdRead := func(holdTime time.Duration, expected string) {
		t.Helper()
		l.publishKeys("a", "")
		l.requireResults("", Untimed, "a")
		l.now = l.now.Add(holdTime)
		l.requireResults(expected, Untimed)
		l.applySet("a", "1")
		l.publishKeys("", "")
		l.queue.RunQueue()
		l.results = nil
	}
	holdRead(StallTimeout, "a declined")
	holdRead(StallTimeout*4/5, "")
	holdRead(StallTimeout*3/2, "")
	holdRead(StallTimeout*3, "a declined")
	l.now = l.now.Add(longestHoldLifetime)
	holdRead(StallTimeout, "a declined")
}

func TestReadBehindABacklogIsBusyOnlyWhileTheNodeApplies(t *testing.T) {
	for expected, isApplying := range map[string]bool{"a busy": true, "a declined": false} {
		l := newTestLeader(t)
		l.published.GrantID = 9
		l.commits.AddCommit(9).StoreIndex(100)
		l.publishKeys("a", "")
		l.requireResults("", Untimed, "a")
		for range MaxHoldTime / (10 * time.Millisecond) {
			l.requireResults("", Untimed)
			l.state.WithdrawKeys()
			if l.now = l.now.Add(10 * time.Millisecond); isApplying {
				l.applySet("b", "1")
			}
			l.publishKeys("a", "")
		}
		l.requireResults(expected, Untimed)
	}
}

func TestReadsStopWaitingForALockedTable(t *testing.T) {
	l := newTestLeader(t)
	l.applySet("a", "1")
	l.publishKeys("", "")
	l.state.WithdrawKeys()
	l.requireResults("", Untimed, "a")
	l.now = l.now.Add(StallTimeout)
	l.requireResults("a unavailable; b unavailable", Untimed, "b")
	l.publishKeys("b", "")
	l.requireResults("a=1", Untimed, "a", "b")
	l.queue.RemoveReader(l.reader)
	l.requireResults("b unavailable", Untimed)
	l.state.SuspendKeys()
	l.requireResults("a unavailable", Untimed, "a")
}

func TestReadWaitsForACommitThatOnlyTheServiceKnows(t *testing.T) {
	l := newTestLeader(t)
	l.applySet("a", "old")
	l.published.GrantID = 9
	l.publishKeys("", "a")
	l.requireResults("", Untimed, "a")
	commit := l.commits.AddCommit(9)
	l.requireResults("a=old", Untimed)
	commit.StoreIndex(l.published.DelegatedIndex)
	l.requireResults("b=", Untimed, "a", "b")
	l.applySet("a", "new")
	l.publishKeys("", "a")
	l.requireResults("a=new", Untimed)
}

func TestLeaseCoversOnlyItsWindowsAndReadModes(t *testing.T) {
	l := newTestLeader(t)
	l.applySet("large", strings.Repeat("x", MaxRecordSize))
	l.offer.RequiresClientLease = true
	l.publishKeys("", "")
	l.requireResults("a unavailable", Untimed, "a")
	l.requireResults("a=; large declined", 0, "a", "large")
	l.published.Lease.MinWindow = 1
	l.publishKeys("", "")
	l.requireResults("a unavailable", 0, "a")
	l.requireResults("a=", time.Second, "a")
	l.requireResults("a unavailable", time.Second+1, "a")
}

func TestQueueRefusesInvalidAndExcessReads(t *testing.T) {
	l := newTestLeader(t)
	require.False(t, l.queue.AddRequest(l.reader, [][]byte{{'a'}, {'b'}}, 0, ""))
	require.False(t, l.queue.AddRequest(l.reader, [][]byte{make([]byte, kv.MaxKeySize+1)}, 0, ""))
	for index := range maxQueuedCount + 1 {
		require.Equal(t, index < maxQueuedCount, l.queue.AddRequest(l.reader, nil, 0, ""))
	}
}

func TestReadsOfASlotKeepTheirOrderAndSeeEarlierCommits(t *testing.T) {
	l, random := newTestLeader(t), rand.New(rand.NewPCG(1, 2))
	var minVersions []int
	appliedVersion, committedVersion, answeredCount := 0, 0, 0
	l.applySet("{a}hot", "0")
	for range 20_000 {
		switch random.IntN(5) {
		case 0:
			l.state.WithdrawKeys()
		case 1:
			appliedVersion = committedVersion
			l.applySet("{a}hot", strconv.Itoa(appliedVersion))
		case 2:
			committedVersion = max(committedVersion, appliedVersion+random.IntN(2))
			l.publishKeys([]string{"", "{a}hot"}[committedVersion-appliedVersion], "")
		default:
			for range random.IntN(40) {
				isHot := random.IntN(2)
				require.True(t, l.queue.AddRequest(l.reader, [][]byte{[]byte([]string{"{a}cold", "{a}hot"}[isHot])}, 0, strconv.Itoa(len(minVersions))))
				minVersions = append(minVersions, isHot*committedVersion)
			}
		}
		l.queue.RunQueue()
		for _, result := range l.results {
			value, isNext := strings.CutPrefix(result, strconv.Itoa(answeredCount)+"=")
			require.True(t, isNext, "expected read %d, actual %s", answeredCount, result)
			actualVersion, _ := strconv.Atoi(value)
			require.GreaterOrEqual(t, actualVersion, minVersions[answeredCount])
			answeredCount++
		}
		l.results = nil
	}
	require.Greater(t, answeredCount, len(minVersions)-1000)
	require.Equal(t, len(minVersions)-answeredCount, len(l.queue.requests)+l.queue.waiting.keyCount)
}

func TestReadWaitsForASequencedCommitThatWritesItsSlotOrExpiresItsKey(t *testing.T) {
	l := newTestLeader(t)
	commit := l.commits.AddCommit(7)
	l.published.GrantID = 7
	for key, ttl := range map[string]time.Duration{"short": time.Second, "long": time.Minute, "written": 0} {
		set := kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte("old")}, TTL: ttl}
		require.NoError(t, l.state.ApplyCommand(kv.AppendCommand(nil, &set), new(kv.Result)))
	}
	l.publishKeys("", "")
	const entryTime = raft.LogTime(2 * time.Second)
	commit.MarkSequenced(slot.ComputeSlot([]byte("written")), 2, entryTime)
	commit.StoreIndex(2)
	l.requireResults("long=old", Untimed, "short", "long", "written")
	l.state.AdvanceTime(entryTime)
	l.applySet("written", "new")
	l.publishKeys("", "")
	l.requireResults("short=; written=new", Untimed)
}

func TestLeaseCoversNoReadFromItsExpiry(t *testing.T) {
	l := newTestLeader(t)
	l.publishKeys("", "")
	l.now = l.published.Lease.Expiry.Raw - 1
	l.requireResults("a=", Untimed, "a")
	l.now++
	l.requireResults("a unavailable", Untimed, "a")
}
