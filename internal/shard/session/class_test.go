package session

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/unordered"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

var deepPipeline = strings.Repeat("W", MaxQueuedRequests/2)

func newPacedHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.isPaced = true
	return h
}

func (h *harness) sendDebit() {
	debit := kv.Command{Op: kv.OpDebit, Keys: [][]byte{testKey}, Amount: 1, RequestID: []byte("id"), Retention: time.Hour}
	require.NoError(h.t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &debit))
	h.session.FinishInput(1, 0, false)
	h.session.RunQueue()
}

func TestOnlyBulkWritesArePaced(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*harness)
		pipeline string
		expected int
	}{
		"short pipeline":     {func(*harness) {}, "WWW", 3},
		"deep pipeline":      {func(*harness) {}, deepPipeline, 0},
		"declared bulk":      {func(h *harness) { h.session.DeclareClass(writepolicy.Bulk) }, "W", 0},
		"declared payments":  {func(h *harness) { h.session.DeclareClass(writepolicy.Payment) }, deepPipeline, len(deepPipeline)},
		"after a payment":    {(*harness).sendDebit, deepPipeline, 1 + len(deepPipeline)},
		"long after payment": {func(h *harness) { h.sendDebit(); h.advanceTime(PaymentMemory) }, deepPipeline, 1},
	} {
		h := newPacedHarness(t)
		test.prepare(h)
		h.sendPipeline(test.pipeline)
		require.Len(t, h.proposals, test.expected, name)
	}
}

func TestImportIsNoPayment(t *testing.T) {
	h := newPacedHarness(t)
	h.session.DeclareClass(writepolicy.Bulk)
	write := kv.Command{Op: kv.OpImportKey, Keys: [][]byte{testKey}, RequestID: []byte("import"), Retention: time.Hour}
	require.NoError(t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &write))
	h.session.RunQueue()
	require.Empty(t, h.proposals)
}

func TestPaymentReleasesThePacedWritesBeforeIt(t *testing.T) {
	h := newPacedHarness(t)
	h.sendPipeline(deepPipeline)
	h.sendDebit()
	require.Len(t, h.proposals, len(deepPipeline)+1)
}

func TestPacedWriteGetsMarkersAndNoRefusal(t *testing.T) {
	h := newPacedHarness(t)
	h.session.DeclareClass(writepolicy.Bulk)
	h.sendPipeline("W")
	for range 3 {
		h.output = nil
		h.advanceTime(testRequestTimeout)
		require.Equal(t, unordered.AppendThrottled(nil), h.output)
	}
	h.isPaced = false
	h.group.AdmitThrottledWrites()
	require.Len(t, h.proposals, 1)
}

func TestPacedWriteWithoutMarkersWaitsForALimitedTime(t *testing.T) {
	h := newPacedHarness(t)
	h.sendPipeline(deepPipeline)
	h.advanceTime(testRequestTimeout/maxPacedWaitDivisor - 1)
	require.Empty(t, h.proposals)
	h.advanceTime(1)
	require.NotEmpty(t, h.proposals)
	require.Less(t, len(h.proposals), len(deepPipeline))
}

func TestPacedSessionDoesNotBlockAThrottledOne(t *testing.T) {
	h := newPacedHarness(t)
	h.admissionErr = replica.ErrThrottled
	h.sendPipeline(deepPipeline)
	var other Session
	other.Init(&h.group, h, new([]byte))
	require.NoError(t, other.QueueWrite(&incrementCommand, resp.Version2, 0, &kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{testKey}, Amount: 1}))
	other.RunQueue()
	h.admissionErr = nil
	h.group.AdmitThrottledWrites()
	require.Len(t, h.proposals, 1)
}

func TestThrottledPaymentIsRefusedAfterItsDeadline(t *testing.T) {
	h := newHarness(t)
	h.admissionErr = replica.ErrThrottled
	h.session.SetDeadline(h.now.Add(time.Second))
	h.sendDebit()
	h.admissionErr = nil
	h.advanceTime(time.Second)
	require.Empty(t, h.proposals)
	require.Contains(t, string(h.output), "CLIENT DEADLINE")
}
