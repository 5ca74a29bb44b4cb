package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestAdmitMessage(t *testing.T) {
	newState := func(epoch Epoch, history History) HardState {
		return HardState{Term: epoch.getFirstTerm() + 3, History: history}
	}
	var (
		empty       = HardState{IsRecovering: true}
		initialized = newState(0, History{Origin: 1})
		restored    = newState(5, History{Origin: 1, EpochID: 50})
		recovered   = newState(7, History{Origin: 1, EpochID: 70, AncestorLimit: 1})
		upgraded    = newState(0, History{InitRecordHash: 1})
		unknown     = newState(0, History{})
	)
	const refused, dropped, admitted, adopted = "refused", "dropped", "admitted", "adopted"
	for name, test := range map[string]struct {
		receiver, sender HardState
		// The outcomes are those of a vote request and of an append.
		expected [2]string
	}{
		"same history":                      {initialized, initialized, [2]string{admitted, admitted}},
		"other init":                        {initialized, newState(0, History{Origin: 2}), [2]string{refused, refused}},
		"recover of another init":           {initialized, newState(7, History{Origin: 2, AncestorLimit: 1}), [2]string{refused, refused}},
		"other restore in the same minute":  {restored, newState(5, History{Origin: 1, EpochID: 51}), [2]string{refused, refused}},
		"missed restore":                    {initialized, restored, [2]string{refused, adopted}},
		"missed recover":                    {initialized, recovered, [2]string{adopted, adopted}},
		"recover unaware of receiver epoch": {restored, recovered, [2]string{refused, adopted}},
		"earlier epoch":                     {recovered, initialized, [2]string{admitted, admitted}},
		"empty receiver":                    {empty, recovered, [2]string{dropped, adopted}},
		"other init record":                 {upgraded, newState(0, History{InitRecordHash: 2}), [2]string{refused, refused}},
		"rolling upgrade":                   {upgraded, unknown, [2]string{admitted, admitted}},
		"receiver without init record":      {unknown, upgraded, [2]string{admitted, adopted}},
		"unknown history in a later epoch":  {unknown, newState(5, History{}), [2]string{refused, adopted}},
		"directory without an origin":       {initialized, upgraded, [2]string{refused, refused}},
	} {
		for index, messageType := range []MessageType{MessageVote, MessageAppend} {
			core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}}, Timing: NewDefaultTiming()}, test.receiver, clock.Reading{})
			core.RestoreState(clock.Reading{}, test.receiver, SnapshotMetadata{}, nil, 0)
			before := core.state
			isAdmitted, cause := core.AdmitMessage(&Message{Type: messageType, From: 2, To: 1, Term: test.sender.Term, History: test.sender.History})
			actual := admitted
			switch {
			case core.state != before:
				actual = adopted
				require.Equal(t, test.sender.History, core.GetHistory(), name)
				require.Equal(t, test.sender.Term.GetEpoch(), core.GetTerm().GetEpoch(), name)
			case cause != nil:
				actual = refused
			case !isAdmitted:
				actual = dropped
			}
			require.Equal(t, test.expected[index], actual, "%s: %v", name, messageType)
		}
	}
}

func TestEmptyNodeRefusesLeaderWithOtherShardCount(t *testing.T) {
	state := HardState{IsRecovering: true}
	core := New(Config{ID: 1, Settings: FixedSettings{ShardCount: 4}, Timing: NewDefaultTiming()}, state, clock.Reading{})
	core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
	_, cause := core.AdmitMessage(&Message{From: 2, To: 1, Term: 1, History: History{Origin: 1, Settings: FixedSettings{ShardCount: 2}}})
	require.ErrorContains(t, cause, "shard_count is 2 instead of 4")
}

func TestHistoryEncodingIsStable(t *testing.T) {
	history := History{Origin: 1, InitRecordHash: 2, BackupSource: 3, EpochID: 4, AncestorLimit: 5, Settings: FixedSettings{ShardCount: 6, InitialMembersHash: 7}}
	encoded := AppendHistory(nil, history)
	require.Equal(t, []byte{1, 2, 3, 4, 5, 6, 7}, encoded)
	reader := wire.NewReader(encoded)
	require.Equal(t, history, ReadHistory(&reader))
}

func TestLaterEpochAffectsANodeOnlyOnceAMemberHasItsLog(t *testing.T) {
	firstTerm := Epoch(5).getFirstTerm()
	oldLog, newLog := Position{Index: 9, Term: 3}, Position{Index: Epoch(5).GetMinIndex(), Term: firstTerm}
	restored, recovered := History{Origin: 1, EpochID: 50}, History{Origin: 1, EpochID: 50, AncestorLimit: 1}
	for name, test := range map[string]struct {
		probe       Message
		epoch       Epoch
		isSuspended bool
	}{
		"fenced by a recover":     {probe: Message{From: 3, Probe: &Probe{Last: oldLog}, History: recovered}},
		"fenced by a restore":     {probe: Message{From: 3, Probe: &Probe{Last: oldLog}, History: restored}},
		"seed of a recover":       {probe: Message{From: 3, Probe: &Probe{Last: newLog}, History: recovered}, epoch: 5},
		"seed that joined later":  {probe: Message{From: 4, Probe: &Probe{Last: newLog}, History: recovered}, epoch: 5},
		"seed that was removed":   {probe: Message{From: 2, Probe: &Probe{Last: newLog}, History: recovered}},
		"seed of a restore":       {probe: Message{From: 3, Probe: &Probe{Last: newLog}, History: restored}, isSuspended: true},
		"seed of another cluster": {probe: Message{From: 3, Probe: &Probe{Last: newLog}, History: History{Origin: 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			state := HardState{Term: 3, History: History{Origin: 1}}
			core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 3}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
			core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
			test.probe.Type, test.probe.To, test.probe.Term = MessageProbe, 1, firstTerm
			isAdmitted, _ := core.AdmitMessage(&test.probe)
			require.Equal(t, test.epoch > 0, isAdmitted)
			require.Equal(t, test.epoch, core.GetTerm().GetEpoch())
			require.Equal(t, test.isSuspended, core.election.getVoteTime(oldLog) == clock.Never)

			// The sender restarts on an empty directory.
			isAdmitted, _ = core.AdmitMessage(&Message{Type: MessageProbe, From: test.probe.From, To: 1, Probe: &Probe{}})
			require.True(t, isAdmitted)
			require.NoError(t, core.CheckSuspension())
		})
	}
}

func TestLeaderOfALaterEpochSuspendsANodeUntilItEntersThatEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		origin      HistoryID
		leaderEpoch Epoch
		isSuspended bool
	}{
		"earlier epoch": {1, 3, false},
		"same epoch":    {1, 4, false},
		"later epoch":   {1, 5, true},
		"no origin":     {0, 5, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := HardState{Term: Epoch(4).getFirstTerm(), History: History{Origin: test.origin}}
			core := New(Config{ID: 1, Members: Membership{{ID: 1}, {ID: 2}}, Timing: NewDefaultTiming()}, state, clock.Reading{})
			core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
			core.ReportLeaderEpoch(test.leaderEpoch)
			require.Equal(t, test.isSuspended, core.CheckSuspension() != nil)
			isAdmitted, _ := core.AdmitMessage(&Message{Type: MessageAppend, From: 2, To: 1, Term: state.Term + 1, History: state.History, Append: &Append{}})
			require.Equal(t, !test.isSuspended, isAdmitted)

			isAdmitted, _ = core.AdmitMessage(&Message{Type: MessageAppend, From: 2, To: 1, Term: Epoch(5).getFirstTerm() + 1, History: state.History, Append: &Append{}})
			require.True(t, isAdmitted)
			require.NoError(t, core.CheckSuspension())
		})
	}
}

func TestStartedNodeCampaignsOnlyAfterTheWaitForItsOrigin(t *testing.T) {
	state, timing := HardState{Term: 3, History: History{Origin: 1}}, NewDefaultTiming()
	for _, isConfirmed := range []bool{false, true} {
		core := New(Config{ID: 1, Members: Membership{{ID: 1}}, Timing: timing}, state, clock.Reading{})
		core.AwaitOrigin()
		core.RestoreState(clock.Reading{}, state, SnapshotMetadata{}, nil, 0)
		core.AdvanceTimers(clock.Reading{})
		require.Equal(t, RoleFollower, core.GetStatus().Role)
		now := clock.Reading{Raw: clock.Instant(timing.ElectionTimeout / 2)}
		if isConfirmed {
			core.ConfirmOrigin()
			now = clock.Reading{}
		}
		core.AdvanceTimers(now)
		require.Equal(t, RoleCandidate, core.GetStatus().Role)
	}
}
