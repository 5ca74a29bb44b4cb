package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startRaisedMove copies a hold with raiseCount raises, and releases its slot after one more raise.
func startRaisedMove(t *testing.T, raiseCount int) (move testMove, hold *Command, raises []*Command) {
	move, hold = newCorrectedMove(t), newHold(0, "hotel")
	move.source.runCommand(hold)
	for index := range raiseCount + 1 {
		if index == raiseCount {
			move.copySlots(everySlot)
		}
		raise := newHold(0, fmt.Sprint("night-", index))
		raise.TargetID, raise.TTL, raise.Amount = hold.RequestID, 0, 1
		require.True(t, move.source.runCommand(raise).IsApproved)
		raises = append(raises, raise)
	}
	move.checkRelease(ResultOK)
	return move, hold, raises
}

// advanceTime runs the sweeps that are due after duration.
func (s *testShard) advanceTime(duration time.Duration) {
	s.AdvanceTime(s.GetTime().AddDuration(duration))
	for s.BeginSweep(); s.RunMaintenance(); {
	}
}

func TestRaisesOutlastTheirHoldAfterADelayedActivation(t *testing.T) {
	for name, test := range map[string]struct {
		sourceTime, targetTime time.Duration
		isHoldOpen             bool
	}{
		"no delay":                            {0, 0, true},
		"short outage of the source":          {0, holdDuration / 2, true},
		"outage beyond the raises' expiry":    {0, 3 * holdDuration, true},
		"outage of the target":                {holdDuration / 2, 0, true},
		"partition":                           {holdDuration / 2, holdDuration / 2, true},
		"partition beyond the raises' expiry": {3 * holdDuration, 3 * holdDuration, false},
	} {
		t.Run(name, func(t *testing.T) {
			move, hold, raises := startRaisedMove(t, 3)
			move.source.advanceTime(test.sourceTime)
			move.target.advanceTime(test.targetTime)
			move.activateSlots()
			if test.isHoldOpen {
				move.target.advanceTime(holdDuration - min(test.sourceTime, test.targetTime) - time.Minute)
				require.Equal(t, StatusHeld, getStatus(move.target.State, hold))
				for _, raise := range raises {
					require.EqualValues(t, 1, move.target.runCommand(newSettlement(OpVoid, raise)).Payment.Released, "%s", raise.RequestID)
				}
				move.target.advanceTime(2 * time.Minute)
			}
			runExpiryPasses(t, move.target)
			require.Zero(t, move.target.CountHolds())
			require.NoError(t, move.target.CheckIntegrity())
		})
	}
}
