package clientlease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestTimer(t *testing.T) {
	// Each step is a read. expected is the mode of its probe, if one is due, and the rest is the reply.
	type step struct {
		milliseconds                    int
		expected                        string
		term, nextRound, confirmedRound uint64
	}
	for name, steps := range map[string][]step{
		"the lease runs from the send of the confirmed probe": {{0, "OFF", 1, 5, 4}, {500, "OFF", 1, 6, 5}, {799, "ON", 1, 6, 5}, {800, "OFF", 1, 6, 5}},
		"an earlier round confirms nothing":                   {{0, "OFF", 1, 5, 3}, {50, "OFF", 1, 5, 4}, {100, "OFF", 1, 5, 4}},
		"a round of another term confirms nothing":            {{0, "OFF", 1, 5, 4}, {50, "OFF", 2, 9, 8}, {100, "OFF", 2, 10, 9}, {849, "ON", 0, 0, 0}, {850, "OFF", 0, 0, 0}},
		"a first report needs its own round":                  {{0, "OFF", 1, 5, 4}, {50, "OFF", 1, 5, 4}},
		"a report confirms its own round":                     {{0, "OFF", 1, 5, 5}, {799, "ON", 1, 6, 5}, {800, "OFF", 1, 6, 5}},
		"any round confirms a probe from before the election": {{0, "OFF", 0, 0, 0}, {50, "OFF", 1, 5, 1}, {799, "ON", 1, 5, 1}, {800, "OFF", 1, 5, 1}},
		"an election confirms nothing":                        {{0, "OFF", 0, 0, 0}, {50, "OFF", 1, 2, 0}, {100, "OFF", 1, 2, 0}},
		"a follower confirms nothing":                         {{0, "OFF", 0, 0, 0}, {50, "OFF", 0, 0, 0}, {100, "OFF", 0, 0, 0}},
		"rounds may take longer than a probe interval":        {{0, "OFF", 1, 5, 1}, {50, "OFF", 1, 7, 3}, {100, "OFF", 1, 9, 5}, {101, "ON", 1, 9, 5}},
		"most reads need no probe": {
			{0, "OFF", 1, 1, 0}, {milliseconds: 24}, {25, "OFF", 1, 2, 1}, {26, "ON", 1, 2, 1}, {milliseconds: 125}, {126, "ON", 1, 3, 2}, {824, "ON", 1, 4, 3},
		},
	} {
		var timer Timer
		for _, step := range steps {
			actual := ""
			if probe, isDue := timer.PrepareRead(time.Duration(step.milliseconds) * time.Millisecond); isDue {
				actual = probe.ListArguments()[2]
				timer.HandleReport(probe, Report{step.term, step.nextRound, step.confirmedRound, 800 * time.Millisecond, 0})
			}
			require.Equal(t, step.expected, actual, "%s, at %d ms", name, step.milliseconds)
		}
	}
}

func TestParseReport(t *testing.T) {
	report := Report{Term: 1 << 40, NextRound: 8, ConfirmedRound: 7, Duration: 895 * time.Millisecond}
	for encoded, expected := range map[string]Report{
		string(AppendReport(nil, report)): report, "-ERR unknown subcommand\r\n": {}, "*1\r\n:1\r\n": {}, "*4\r\n:1\r\n:1\r\n:1\r\n+OK\r\n": {},
	} {
		reply, _, err := resp.ParseReply([]byte(encoded))
		require.NoError(t, err)
		actual, isValid := ParseReport(reply)
		require.Equal(t, expected, actual, encoded)
		require.Equal(t, expected == report, isValid, encoded)
	}
}
