package sharedread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv/kvtest"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const leaseDuration = 3 * time.Second

// testNode has a key that expires at the log time of a minute. It is also the host's clock.
type testNode struct {
	hostTime clock.Reading
	clock    *clock.Faulty
	page     Page
	lease    Lease
	reader   *Reader
}

var testKey = []byte("key")

func newTestNode(t *testing.T) *testNode {
	n, memory, state := &testNode{}, kvtest.Memory{}, kv.NewSeededState(1)
	state.ShareKeys(kv.NewArena(memory))
	command := kv.Command{Op: kv.OpSet, Keys: [][]byte{testKey}, Values: [][]byte{testKey}, TTL: time.Minute}
	require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	n.clock, n.lease = clock.NewFaulty(n, clock.Distortion{}, clock.Distortion{}), Lease{Term: 1, Table: state.GetTableID(), Duration: leaseDuration}
	state.PublishKeys()
	n.reader = NewReader(Options{Page: &n.page, Memory: memory, IsNodeAlive: func() bool { return true }})
	n.renewLease()
	return n
}

func (n *testNode) Now() clock.Reading { return n.hostTime }
func (*testNode) IsRunning() bool      { return true }

func (n *testNode) renewLease() {
	n.lease.Expiry = n.clock.Now().Add(leaseDuration)
	n.page.PublishLease(&n.lease)
}

func (n *testNode) setDistortions(raw, boot clock.Distortion) {
	n.clock.SetDistortions(raw, boot)
	n.lease.Clock = n.clock.GetConversion()
	n.page.PublishLease(&n.lease)
}

func (n *testNode) canReadAfter(delay time.Duration, barrier Barrier) bool {
	n.hostTime = n.hostTime.Add(delay)
	batch := Batch{Clock: n}
	return batch.RunReads(func() bool { return batch.GetState(n.reader) != nil && !n.reader.IsKeyPending(testKey, barrier) })
}

func TestLeaseEndsOnEitherClockOfTheNode(t *testing.T) {
	for _, distortion := range []clock.Distortion{{Skew: 2}, {Step: 2 * time.Second}} {
		for _, sources := range [][2]clock.Distortion{{distortion, {}}, {{}, distortion}} {
			n := newTestNode(t)
			n.setDistortions(sources[0], sources[1])
			require.True(t, n.canReadAfter(time.Second-1, Barrier{}))
			require.False(t, n.canReadAfter(1, Barrier{}))
			n.renewLease()
			require.True(t, n.canReadAfter(0, Barrier{}))
		}
	}
}

func TestStoppedClockVoidsTheLeaseOfAPausedNode(t *testing.T) {
	n := newTestNode(t)
	n.setDistortions(clock.Distortion{Pause: time.Minute}, clock.Distortion{Pause: time.Minute})
	require.False(t, n.canReadAfter(time.Second, Barrier{}))
	n.lease.Report.NextRound++
	n.renewLease()
	require.False(t, n.canReadAfter(time.Minute, Barrier{}))
	n.renewLease()
	require.True(t, n.canReadAfter(0, Barrier{}))
}

func TestReadWaitsForTheEntryThatExpiresItsKey(t *testing.T) {
	n := newTestNode(t)
	n.lease.Applied, n.lease.Commit, n.lease.ExpiryLimit = 4, 5, raft.LogTime(time.Minute-1)
	n.renewLease()
	earlierBarrier := n.reader.GetBarrier()
	require.True(t, n.canReadAfter(0, Barrier{}))
	n.lease.Applied, n.lease.Commit, n.lease.ExpiryLimit = 5, 6, raft.LogTime(time.Minute)
	n.renewLease()
	require.False(t, n.canReadAfter(0, n.reader.GetBarrier()))
	require.True(t, n.canReadAfter(0, earlierBarrier))
	n.lease.Term++
	n.renewLease()
	require.False(t, n.canReadAfter(0, earlierBarrier))
}
