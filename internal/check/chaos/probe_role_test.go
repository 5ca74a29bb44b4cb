package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
)

func TestAnswersHeldByADeposedLeaderAreAFollowers(t *testing.T) {
	actual := map[time.Duration]bool{}
	roles := roleTracker{recordOperation: func(probe history.Operation) { actual[probe.Start] = probe.IsFromFollower }}
	for _, probe := range []struct {
		start, end time.Duration
		isLeader   bool
	}{{0, 1, true}, {10, 25, true}, {20, 25, true}, {30, 31, false}, {40, 41, true}} {
		roles.addProbe(history.Operation{Span: history.Span{Start: probe.start, End: probe.end}, Outcome: history.Answered}, probe.isLeader)
	}
	roles.flushAnswers()
	require.Equal(t, map[time.Duration]bool{0: false, 10: true, 20: true, 30: true, 40: false}, actual)
}
