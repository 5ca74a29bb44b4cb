package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// grantScenarios need machine services, and more steps in order than random seeds are likely to draw.
var grantScenarios = map[string]forkScenario{
	"only a former voter answers":        {5, (*fork).writeWithFormerVoter, []string{"former-voter-counts"}},
	"only a replaced directory answers":  {3, (*fork).readWithReplacedDirectory, []string{"round-ignores-generation"}},
	"power loss directly after a replay": {3, (*fork).cutPowerAfterReplay, []string{"replay-unsynced"}},
	"rollback of paused followers":       {3, (*fork).rollBackPausedFollowers, []string{"grant-end-ignored"}},
	"power loss after services stall":    {5, func(f *fork) { f.earlierWriteCount, f.pausesServices = 2, true; f.meetHoldersAfterCommitDelay() }, []string{"stalled-commit-unstored"}},
}

func TestGrantScenarios(t *testing.T) {
	t.Parallel()
	for name, scenario := range grantScenarios {
		t.Run(name, func(t *testing.T) {
			require.Nil(t, scenario.findViolationWith(Options{UsesService: true}, defaultOptions))
		})
	}
}

// openRoutes sends writes until the leader has learned the followers' grants from their responses.
func (f *fork) openRoutes() {
	for range 4 {
		f.writeUnreadKey()
		f.runFor(f.settings.Timing.HeartbeatInterval + f.computeCommitTime())
	}
}

func (f *fork) writeWithFormerVoter() {
	former := f.followers[0]
	members, _ := f.leader.process.replica.GetMembership()
	others := slices.DeleteFunc(slices.Clone(members), func(member raft.Member) bool { return member.ID == former.id })
	f.changeMembers(others)
	f.changeMembers(append(slices.Clone(others), raft.Member{ID: former.id, IsLearner: true}))
	f.runFor(f.scaleTimeout(0.5))
	f.openRoutes()
	f.partitionSide([]*node{f.leader, former, f.followers[1]}, never)
	commitIndex := f.leader.process.replica.GetStatus().LastIndex
	f.writeUnreadKey()
	f.requireCondition(!f.pollUntil(f.scaleTimeout(0.2), func() bool {
		return f.followers[1].process.replica.GetStatus().CommitIndex > commitIndex
	}), "two of four voters commit nothing")
}

func (f *fork) readWithReplacedDirectory() {
	f.openRoutes()
	replaced := f.followers[0]
	replacement := newFaultGenerator(f.cluster).replaceRunningNode(replaced, f.scaleTimeout(10))
	replaced.pauseFor(never)
	f.requireCondition(f.pollUntil(f.scaleTimeout(2), func() bool { return replacement.isLoaded() && replacement.process.isDurableVoter() }), "the replacement recovers")
	f.openRoutes()
	replacement.endProcess(exitPowerLoss, never)
	f.followers[1].endProcess(exitPowerLoss, never)
	s := f.leader.getService()
	// A slow disk may have ended the leader's grant.
	if commit := s.commits.FindCommit(s.newestGrant); commit != nil {
		round, _ := commit.Rounds.RequestRound()
		f.runFor(f.scaleTimeout(0.1))
		f.requireCondition(s.commits.FindCommit(s.newestGrant) != commit || commit.Rounds.GetConfirmedRound() < max(round, 1), "no majority answers the round")
	}
}

// cutPowerAfterReplay restarts a follower beside the unsynced write of a killed service.
// rollBackPausedFollowers erases a write that only their services have acknowledged, while the leader is down.
func (f *fork) rollBackPausedFollowers() {
	f.openRoutes()
	var images []machineImage
	for _, n := range f.followers {
		n.identityFile = &identity.Machine{}
		n.pauseFor(never)
		images = append(images, n.captureMachineImage())
	}
	index := f.leader.process.replica.GetStatus().LastIndex + 1
	f.writeUnreadKey()
	// A slow disk may have ended a grant.
	if !f.pollUntil(f.scaleTimeout(0.1), func() bool { return f.leader.process.replica.GetStatus().CommitIndex >= index }) {
		return
	}
	f.leader.endProcess(exitPowerLoss, never)
	for position, n := range f.followers {
		n.endProcess(exitPowerLoss, 0)
		n.rollBackMachine(images[position])
		n.isDamaged = true
	}
	f.requireNoLeader("a volume that lacks a write which its service has acknowledged")
}

func (f *fork) cutPowerAfterReplay() {
	f.openRoutes()
	target := f.followers[0]
	s := target.getService()
	f.runUntil(f.scaleTimeout(0.5), func() bool { return s.write == nil && !s.isCommitTimerScheduled })
	f.writeUnreadKey()
	f.runUntil(f.computeCommitTime(), func() bool { return s.write != nil })
	f.partitionSide([]*node{target}, never)
	s.killProcess(f.scaleTimeout(1))
	restartNode := func(kind exitKind) raft.Index {
		target.endProcess(kind, 0)
		f.requireCondition(f.runUntil(f.scaleTimeout(1), target.isLoaded), "the follower loads its data")
		return target.process.replica.GetStatus().LastIndex
	}
	replayedIndex := restartNode(exitKill)
	f.requireCondition(restartNode(exitPowerLoss) == replayedIndex, "the loaded log survives a power loss")
}

// A candidate that hears no leader, such as a removed one, repeats its request indefinitely.
func TestRefusedVoteRequestsKeepGrantsOpen(t *testing.T) {
	t.Parallel()
	require.Nil(t, forkScenario{nodeCount: 3, run: func(f *fork) {
		candidate, term := f.followers[0], f.leader.process.replica.GetStatus().Term
		var sendRequests func()
		sendRequests = func() {
			for _, n := range f.listOtherNodes(candidate) {
				request := raft.Message{Type: raft.MessageVote, From: candidate.id, To: n.id, Term: term, Vote: &raft.VoteRequest{}}
				n.postInput(input{message: raft.AppendMessage(nil, &request)})
			}
			f.scheduleTask(f.settings.Timing.HeartbeatInterval/2, sendRequests)
		}
		f.interceptMessage = func(message *raft.Message, _ []byte) bool { return message.Type == raft.MessageVoteResponse }
		sendRequests()
		f.checkGrantsReopen()
	}}.findViolationWith(Options{UsesService: true}))
}
