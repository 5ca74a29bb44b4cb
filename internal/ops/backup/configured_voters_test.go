package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestSeedIsCheckedAgainstConfiguredMembers(t *testing.T) {
	holder, foreign, empty := newMember(2, 10, false), newMember(2, 10, false), newMember(0, 0, true)
	holder.Inventory.Status.History, foreign.Inventory.Status.History = &raft.History{Origin: 7}, &raft.History{Origin: 8}
	unreachable := Member{Err: errors.New("connection refused")}
	learner := unreachable
	learner.Node.IsLearner = true
	for name, test := range map[string]struct {
		members            []Member
		removesUnreachable bool
		expectedError      string
	}{
		"all voters empty":                  {[]Member{empty, empty, learner}, false, ""},
		"same origin":                       {[]Member{holder, empty, empty}, false, ""},
		"same origin and unreachable voter": {[]Member{holder, empty, unreachable}, false, "do not respond"},
		"both origins":                      {[]Member{holder, empty, foreign}, true, "another origin"},
		"unreachable voter":                 {[]Member{empty, empty, unreachable}, false, "do not respond"},
		"removes unreachable":               {[]Member{empty, empty, unreachable}, true, ""},
		"loading voter":                     {[]Member{empty, empty, {Err: replica.ErrLoading}}, true, "still loading"},
		"another origin":                    {[]Member{empty, empty, foreign}, true, "another origin"},
	} {
		t.Run(name, func(t *testing.T) {
			plan := RecoveryPlan{Seed: holder, options: RecoveryOptions{RemovesUnreachable: test.removesUnreachable}}
			if err := plan.checkConfiguredMembers(test.members); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestLaterLogOfAnOmittedMemberIsAnObstacle(t *testing.T) {
	plan := RecoveryPlan{Seed: newMember(2, 10, false), options: RecoveryOptions{RemovesUnreachable: true}}
	require.NoError(t, plan.checkConfiguredMembers([]Member{newMember(2, 9, false), newMember(2, 10, false)}))
	later := []Member{newMember(2, 11, false)}
	require.ErrorContains(t, plan.checkConfiguredMembers(later), "hold later logs")
	// chooseSeed has rejected a surveyed member with a later log only if its data has diverged.
	plan.survey.queried = later
	require.NoError(t, plan.checkConfiguredMembers(later))
}
