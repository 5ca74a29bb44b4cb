package clientlease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestProbeStatesTheShortestWindowThatLeavesTimeForReplies(t *testing.T) {
	var timer Timer
	probe, _ := timer.PrepareRead(0)
	timer.HandleReport(probe, Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: 8 * time.Second, MinWindow: time.Second})
	for _, step := range []struct {
		milliseconds int
		expected     []string
	}{{499, []string{"ON", "1000000"}}, {500, []string{"ON", "8000000"}}, {7999, []string{"ON", "8000000"}}, {8000, []string{"OFF"}}} {
		probe, isDue := timer.PrepareRead(time.Duration(step.milliseconds) * time.Millisecond)
		require.True(t, isDue)
		require.Equal(t, step.expected, probe.ListArguments()[2:])
		timer.HandleReport(probe, Report{Term: 1, NextRound: 2, ConfirmedRound: 1, Duration: 8 * time.Second, MinWindow: time.Second})
	}
}

func TestWindowGrowsWithTheLatencyOfProbes(t *testing.T) {
	var timer Timer
	prepareRead := func(milliseconds int) Probe {
		probe, _ := timer.PrepareRead(time.Duration(milliseconds) * time.Millisecond)
		return probe
	}
	timer.HandleReport(prepareRead(0), Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: time.Second, MinWindow: time.Second})
	unanswered := prepareRead(100)
	require.Equal(t, time.Second, unanswered.Window)
	require.Equal(t, 8*time.Second, prepareRead(450).Window)
	require.False(t, timer.AcceptReply(time.Second, 1100*time.Millisecond))
	require.False(t, prepareRead(1100).AcceptsLease)

	timer.HandleReport(unanswered, Report{Term: 1, NextRound: 9, ConfirmedRound: 8, Duration: 6 * time.Second, MinWindow: time.Second})
	require.Equal(t, 6*time.Second, prepareRead(1100).Window, "a reply has missed only the short window")
}

func TestReportHasAFifthFieldOnlyWithMinWindow(t *testing.T) {
	for minWindow, expectedCount := range map[time.Duration]int{0: 4, time.Second: 5} {
		expected := Report{Term: 1, NextRound: 3, ConfirmedRound: 2, Duration: 2 * time.Second, MinWindow: minWindow}
		reply, _, err := resp.ParseReply(AppendReport(nil, expected))
		require.NoError(t, err)
		require.Equal(t, expectedCount, reply.Count)
		actual, _ := ParseReport(reply)
		require.Equal(t, expected, actual)
	}
}
