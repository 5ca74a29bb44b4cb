package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const leaseReport = "*[:1 :3 :2 :1000]"

func (*fakeReplica) ReportClientLease() clientlease.Report {
	return clientlease.Report{Term: 1, NextRound: 3, ConfirmedRound: 2, Duration: time.Millisecond}
}

func (f *fakeReplica) WaitForQuorumRead(waiter replica.ReadWaiter) error {
	return f.WaitForRead(waiter)
}

func TestClientLeaseSelectsTheKindOfLaterReads(t *testing.T) {
	for _, requiresClientLease := range []bool{false, true} {
		h := startCommittingHarness(t, func(options *Options) { options.Cluster.RequiresClientLease = requiresClientLease })
		client := h.connectClient()
		var expectedCount uint64
		expectRead := func(isQuorumRead bool) {
			t.Helper()
			client.sendCommands("GET b")
			client.expectReplies("nil")
			if isQuorumRead {
				expectedCount++
			}
			var actualCount uint64
			h.callOnLoop(func() { actualCount = h.server.counters.QuorumReads })
			require.Equal(t, expectedCount, actualCount)
		}
		expectRead(requiresClientLease)
		for _, mode := range []string{"ON", "OFF"} {
			client.sendCommands("CLIENT LEASE "+mode, "CLIENT LEASE maybe")
			client.expectReplies(leaseReport, "-ERR mode ... must be ON or OFF")
			expectRead(mode == "OFF")
			client.sendCommands("RESET")
			client.expectReplies("+RESET")
			expectRead(requiresClientLease)
		}
	}
}

// reportingReplica is a Replica with a variable report.
type reportingReplica struct {
	Replica
	report clientlease.Report
}

func (r *reportingReplica) ReportClientLease() clientlease.Report { return r.report }

func TestQueuedLeaseReportIncludesRoundsOfItsOwnTerm(t *testing.T) {
	for laterTerm, expected := range map[uint64]string{1: "*[:1 :3 :8 :1000]", 2: leaseReport} {
		h := startHarness(t)
		source := &reportingReplica{Replica: h.replica, report: h.replica.ReportClientLease()}
		h.callOnLoop(func() { h.server.replica = source })
		client := h.connectClient()
		client.sendCommands("CLIENT LEASE OFF", "GET b", "CLIENT LEASE OFF")
		client.expectReplies(leaseReport)
		h.waitForReadWaiters(1)
		h.callOnLoop(func() {
			source.report = clientlease.Report{Term: laterTerm, NextRound: 9, ConfirmedRound: 8}
			h.replica.completeReads(1, nil)
		})
		client.expectReplies("nil", expected)
	}
}

func TestClientLeaseDoesNotCoverAnEarlierRead(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("CLIENT LEASE OFF", "GET b", "CLIENT LEASE ON", "GET b")
	client.expectReplies(leaseReport)
	h.waitForReadWaiters(1)
	h.callOnLoop(func() {
		require.Zero(t, h.server.counters.LeaseReads)
		h.replica.completeReads(1, nil)
	})
	client.expectReplies("nil", leaseReport, "nil")
}

func (*fakeReplica) IsWindowCovered(window time.Duration) bool { return window <= time.Millisecond }

func TestWindowBeyondThePromisesSelectsQuorumReads(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	for expectedCount, window := range []string{"1000", "1001"} {
		client.sendCommands("CLIENT LEASE ON "+window, "GET b")
		client.expectReplies(leaseReport, "nil")
		var actualCount uint64
		h.callOnLoop(func() { actualCount = h.server.counters.QuorumReads })
		require.EqualValues(t, expectedCount, actualCount)
	}
	client.sendCommands("CLIENT LEASE ON 0", "CLIENT LEASE ON 1s", "CLIENT LEASE OFF 5", "CLIENT LEASE ON 5 6")
	client.expectReplies("-ERR window ... microseconds", "-ERR window ... microseconds", "-ERR unexpected ... [window]", "-ERR unexpected ... [window]")
}
