package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func addToReading(reading clock.Reading, interval time.Duration) clock.Reading {
	return clock.Reading{Raw: reading.Raw.Add(interval), Boot: reading.Boot.Add(interval)}
}

// newLeaderWithConfirmedTime returns a leader whose followers have confirmed more time than the tests count.
func newLeaderWithConfirmedTime(t *testing.T) (leader *Core, start clock.Reading) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "upgrade", "advance 2s")
	leader, start = network.findLeader(), network.readClock(network.nodes[0])
	leader.AdvanceLogTime(start)
	for _, follower := range leader.leader.followers {
		follower.clock.confirmed += time.Hour
	}
	return leader, start
}

func TestStaleReadingDoesNotAdvanceLogTime(t *testing.T) {
	// Each interval is shorter than getMaxClockInterval, but the sum of the last case is longer.
	for _, offsets := range [][]int{{34}, {10, 34}, {400}, {400, 800}} {
		leader, start := newLeaderWithConfirmedTime(t)
		startTime, elapsed := leader.GetLogTime(start), time.Duration(0)
		for _, offset := range offsets {
			elapsed = time.Duration(offset) * time.Millisecond
			leader.AdvanceLogTime(addToReading(start, elapsed))
		}
		leader.AdvanceLogTime(start)
		gain := time.Duration(leader.AdvanceLogTime(addToReading(start, elapsed)) - startTime)
		require.InEpsilon(t, elapsed, float64(gain)*(1+leader.config.Timing.MaxClockDrift), 1e-6, "offsets=%v", offsets)
	}
}

func TestLogTimeContinuesAfterALongBackwardStep(t *testing.T) {
	leader, start := newLeaderWithConfirmedTime(t)
	startTime := leader.AdvanceLogTime(addToReading(start, -time.Second))
	require.Greater(t, leader.AdvanceLogTime(addToReading(start, -time.Second+time.Millisecond)), startTime)
}

func TestPermitDoesNotCountAPauseOfTheLeaderTwice(t *testing.T) {
	const pause = 34 * time.Millisecond
	leader, start := newLeaderWithConfirmedTime(t)
	leader.AdvanceLogTime(start)
	first, resumed := leader.delegation.newPermit(), addToReading(start, pause)
	entryTime, isValid := first.ComputeTime(resumed)
	require.True(t, isValid)
	leader.log.appendEntries(Entry{Index: leader.log.getLastIndex() + 1, Term: leader.GetTerm(), Time: entryTime, Type: EntryEmpty})

	second, later := leader.delegation.newPermit(), addToReading(resumed, time.Millisecond)
	expected, _ := first.ComputeTime(later)
	actual, isValid := second.ComputeTime(later)
	require.True(t, isValid)
	require.InDelta(t, int64(expected), int64(actual), float64(time.Microsecond))
}

// A suspension, or a pause between the calls that read the two clocks, makes their intervals differ.
func TestStaleReadingDoesNotAdvanceLogTimeIfTheClocksDiffer(t *testing.T) {
	intervals := []time.Duration{0, time.Millisecond, 499 * time.Millisecond, 501 * time.Millisecond, time.Minute}
	for _, rawInterval := range intervals {
		for _, bootInterval := range intervals {
			leader, start := newLeaderWithConfirmedTime(t)
			newest := clock.Reading{Raw: start.Raw.Add(rawInterval), Boot: start.Boot.Add(bootInterval)}
			expected := leader.AdvanceLogTime(newest)
			leader.AdvanceLogTime(start)
			require.Equal(t, expected, leader.AdvanceLogTime(newest), "rawInterval=%v, bootInterval=%v", rawInterval, bootInterval)
		}
	}
}
