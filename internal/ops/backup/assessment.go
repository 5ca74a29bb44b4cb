package backup

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// canElectLeader reports whether a node that responds would win the votes of a majority of the voters in its own log.
func (s *shardSurvey) canElectLeader() bool {
	return slices.ContainsFunc(s.queried, func(candidate Member) bool {
		voteCount := 0
		for _, member := range candidate.Inventory.Members {
			if voter := s.getMember(member.ID); !member.IsLearner && s.canVote(&voter, &candidate) {
				voteCount++
			}
		}
		// A learner campaigns if another log has promoted it.
		isVoter := slices.ContainsFunc(s.queried, func(other Member) bool { return other.Inventory.Members.IsVoter(candidate.Node.ID) })
		return isVoter && s.canVote(&candidate, &candidate) && voteCount >= candidate.Inventory.Members.CountQuorum()
	})
}

func (s *shardSurvey) canVote(voter, candidate *Member) bool {
	status, position := &voter.Inventory.Status, candidate.Inventory.GetLastPosition()
	switch {
	case voter.Err != nil || status.IsRecovering || status.ExclusionCause != "" || voter.isSupersededBy(candidate):
		return false
	case !canExchangeVotes(voter, candidate) || status.Epoch > candidate.getLogEpoch():
		return false
	case status.IsRollbackSuspected && (!s.reachesAllVoters(voter) || s.hasSuspectedMajority(voter)):
		return false
	}
	// The logs of a leader's followers grow between the queries.
	return status.Leader != raft.None || !position.IsBefore(voter.Inventory.GetLastPosition()) && !position.IsBefore(voter.Inventory.KnownCommit)
}

func (s *shardSurvey) reachesAllVoters(source *Member) bool {
	return !slices.ContainsFunc(source.Inventory.Members, func(member raft.Member) bool {
		peer := s.getMember(member.ID)
		return !member.IsLearner && (peer.Err != nil || peer.Inventory.Status.Term > 0 && !canExchangeVotes(source, &peer))
	})
}

// hasSuspectedMajority reports whether a majority of the voters in the log of source suspects a rollback or is recovering.
func (s *shardSurvey) hasSuspectedMajority(source *Member) bool {
	count := 0
	for _, member := range source.Inventory.Members {
		if status := s.getMember(member.ID).Inventory.Status; !member.IsLearner && (status.IsRollbackSuspected || status.IsRecovering) {
			count++
		}
	}
	return count >= source.Inventory.Members.CountQuorum()
}

func (m *Member) isSupersededBy(holder *Member) bool {
	return m.Inventory.Status.Generation.IsBefore(holder.Inventory.Generations[m.Node.ID])
}

// DescribeDefect says why member may lack writes that its node has acknowledged, or may hold writes that the seed
// lacks. It returns an empty string for an intact member.
func (p *RecoveryPlan) DescribeDefect(member *Member) string {
	switch status := &member.Inventory.Status; {
	case member.Err != nil:
		return fmt.Sprintf("unreachable (%v)", member.Err)
	case slices.Contains(p.divergedIDs, member.Node.ID):
		return "differs from the majority"
	case status.IsRecovering:
		return "recovering (" + status.RecoveryCause + ")"
	case status.IsLogObsolete:
		// A fenced node does not know whether it was recovering.
		return fmt.Sprintf("awaits the data of epoch %d", status.Epoch)
	case status.IsRollbackSuspected:
		return "may be rolled back"
	case slices.ContainsFunc(p.Members, func(holder Member) bool { return member.isSupersededBy(&holder) }):
		return "superseded by another directory of the node"
	case member.getLogEpoch() < p.Seed.getLogEpoch():
		return fmt.Sprintf("in the earlier epoch %d", status.Epoch)
	case status.ExclusionCause != "":
		return "excluded (" + status.ExclusionCause + ")"
	}
	return ""
}

// possibleLoss is zero if the seed provably holds every acknowledged write.
type possibleLoss struct {
	// index is that of a committed entry that the seed lacks, or 0.
	index raft.Index
	// holders are voters that may have committed writes without any intact member.
	holders []Member
}

func (l possibleLoss) isPossible() bool { return l.index > 0 || len(l.holders) > 0 }

// assessLoss also regards the members as intact for which isTrusted, if not nil, returns true.
func (p *RecoveryPlan) assessLoss(isTrusted func(*Member) bool) (loss possibleLoss) {
	for _, member := range p.Members {
		if known := member.Inventory.KnownCommit; p.Seed.Inventory.GetLastPosition().IsBefore(known) {
			loss.index = max(loss.index, known.Index)
		}
	}
	for _, layout := range p.survey.listPossibleLayouts() {
		holders := filterMembers(p.survey.listMembers(layout), func(member *Member) bool {
			return !member.Node.IsLearner && p.DescribeDefect(member) != "" && (isTrusted == nil || !isTrusted(member))
		})
		// A change of one voter needs only a majority of the new voters. So half of the voters suffice, after removing another
		// voter or promoting a learner. A shard of two nodes permits neither, except during the replacement of a single voter.
		canChangeVoters := len(layout.Nodes) > 2 || layout.HasReplacingVoter()
		if voterCount := layout.CountVoters(); 2*len(holders) > voterCount || 2*len(holders) == voterCount && canChangeVoters {
			loss.holders = holders
			break
		}
	}
	return loss
}

// checkUnreachableVoters returns an error if the voters that do not respond may hold writes, or still serve. A majority of
// responses does not rule that out: a node that has lost its data has also lost the changes of members that it acknowledged.
func (p *RecoveryPlan) checkUnreachableVoters() error {
	const advice = "start the missing nodes, with empty directories and the current cluster file if their disks are lost, or add --remove-unreachable if they are permanently down"
	for _, layout := range p.survey.listPossibleLayouts() {
		missing := filterMembers(p.survey.listMembers(layout), func(member *Member) bool { return !member.Node.IsLearner && member.Err != nil })
		if count, quorum := layout.CountVoters()-len(missing), raft.ComputeQuorum(layout.CountVoters()); count < quorum {
			return fmt.Errorf("%d voters respond, and %d must, or the others could still be serving: %s", count, quorum, advice)
		}
		if len(missing) > 0 && p.assessLoss(nil).isPossible() {
			return fmt.Errorf("the voters that do not respond (%s) may hold later writes, or serve with members that were added later: %s", formatIDs(missing), advice)
		}
	}
	return nil
}

// checkAncestry returns an error if the log of seed does not continue the data of one of members. Either
// may then hold acknowledged writes that the other lacks.
func checkAncestry(seed *Member, members []Member) error {
	for _, member := range members {
		epoch, status := member.getLogEpoch(), &member.Inventory.Status
		isSibling := status.Epoch == seed.Inventory.Status.Epoch && !status.IsLogObsolete && !canExchangeVotes(seed, &member)
		hasConflict := mayConflict(&member.Inventory, &seed.Inventory)
		if member.hasLoggedData() && (isSibling || hasConflict || epoch < seed.getLogEpoch() && epoch >= seed.getHistory().AncestorLimit) {
			return fmt.Errorf("the log of node %d (epoch %d) does not continue that of node %d (epoch %d), and each may hold acknowledged writes: "+
				"start the nodes whose data you give up on empty directories", seed.Node.ID, seed.getLogEpoch(), member.Node.ID, epoch)
		}
	}
	return nil
}

// mayConflict reports whether member may be on another side of a conflict than seed.
func mayConflict(memberInventory, seedInventory *replica.Inventory) bool {
	member, seed := &memberInventory.Status, &seedInventory.Status
	if slices.Contains(member.ConflictingPeers, seed.ID) || slices.Contains(seed.ConflictingPeers, member.ID) {
		return true
	}
	// The evidence may have stopped only some nodes of a history. Logs that end in one term are from one leader.
	if member.LacksCommit != seed.LacksCommit && memberInventory.LastTerm == seedInventory.LastTerm {
		return false
	}
	// The fence of an interrupted command has cleared the conflict on some nodes only.
	isFenced := member.IsLogObsolete || seed.IsLogObsolete
	return !isFenced && (member.HasConflict && !seed.HasConflict || member.LacksCommit != seed.LacksCommit)
}

// hasLoggedData is false for an empty node that is receiving a snapshot, which reports HasData too.
func (m *Member) hasLoggedData() bool { return m.hasLog() && m.Inventory.HasData }

// awaitsRestore reports whether a restore has fenced the member, whose log is then at most that of an init.
func (m *Member) awaitsRestore() bool {
	history := m.getHistory()
	return m.Inventory.Status.IsLogObsolete && history.EpochID != 0 && history.AncestorLimit == 0
}
