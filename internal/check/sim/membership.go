package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// minVoterCount is the smallest membership that a run creates.
const minVoterCount = 3

// changeMembership asks for a few changes in quick succession. Removed nodes keep running.
func (i *faultGenerator) changeMembership() {
	for range 1 + i.random.IntN(4) {
		i.runFor(i.random.drawLogUniform(i.settings.LinkLatency, i.scaleTimeout(0.1)))
		i.scheduleRequest(0, func() {
			server := i.pickServer()
			server.postTask(func() { i.proposeMembership(server) })
		})
	}
	i.runFor(i.random.drawUniform(0, 2*i.settings.DiskLatency))
	i.announceRemovals()
}

// announceRemovals tells some nodes that their removal is committed, as the spread of layouts does.
func (i *faultGenerator) announceRemovals() {
	var previous raft.Membership
	for _, entry := range i.committed {
		if entry.Type != raft.EntryMembership {
			continue
		}
		current, _ := raft.DecodeMembership(entry.Data) // A node has applied it.
		for _, member := range previous {
			if _, remains := current.FindMember(member.ID); !remains && i.random.drawBool(0.5) {
				removed := i.nodes[member.ID-1]
				removed.postTask(func() { removed.process.replica.MarkRemoved() })
				i.countPath(pathRemovalAnnounced)
			}
		}
		previous = current
	}
}

// proposeMembership adds a learner, promotes one, or removes a member.
func (i *faultGenerator) proposeMembership(server *node) {
	current, _ := server.process.replica.GetMembership()
	next := slices.Clone(current)
	learnerIndex := slices.IndexFunc(next, func(member raft.Member) bool { return member.IsLearner })
	removedIndex := i.random.IntN(len(next))
	var path Path
	switch {
	case learnerIndex >= 0 && i.random.drawBool(0.8):
		path, next[learnerIndex].IsLearner = pathLearnerPromoted, false
	case (next[removedIndex].IsLearner || countVoters(current) > minVoterCount) && i.random.drawBool(0.6):
		path, next = pathMemberRemoved, slices.Delete(next, removedIndex, removedIndex+1)
	case len(i.nodes) < min(maxNodeCount, i.settings.NodeCount+3):
		path, next = pathLearnerAdded, append(next, raft.Member{ID: raft.NodeID(len(i.nodes) + 1), IsLearner: true})
	default:
		return
	}
	i.requestMembership(server, next, path)
}

func countVoters(members raft.Membership) int {
	return len(slices.DeleteFunc(slices.Clone(members), func(member raft.Member) bool { return member.IsLearner }))
}

// requestMembership runs on the event loop of server.
func (i *faultGenerator) requestMembership(server *node, next raft.Membership, path Path) {
	previous := server.process.replica.GetMembershipPosition()
	err := server.process.replica.ChangeMembership(next)
	i.writeTrace("%v changes the membership to %v: error %v", server, next, err)
	if err != nil {
		return
	}
	i.requireConfirmation(server, previous.Index, "replaces the membership of")
	i.countPath(path)
	if path == pathLearnerAdded {
		i.addNode(next)
	}
}

// changeRanking gives each running node a ranking of its own. While a layout spreads, nodes disagree too.
func (i *faultGenerator) changeRanking() {
	for _, server := range i.nodes {
		preferred, avoided := drawElement(i.random, i.nodes...).id, drawElement(i.random, i.nodes...).id
		server.postTask(func() { server.process.replica.SetRanking(preferred, []raft.NodeID{avoided}) })
	}
}
