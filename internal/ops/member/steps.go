package member

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const zoneStepDescription = "record the zones"

// step is one entry in a shard's log.
type step struct {
	layout        topology.Layout
	description   string
	changesVoters bool
	// promoted is the learner that becomes a voter, or nil.
	promoted *topology.Node
	// reversedSteps, unless nil, reach the layout of the following step in the opposite order: they remove
	// the voter that promoted replaces, and then promote. See Operator.prepareStep.
	reversedSteps []step
}

// computeSteps returns the steps from current to target. It completes one replacement before it
// begins the next, and adds voters before it removes others.
func computeSteps(current, target topology.Layout) []step {
	var steps []step
	for {
		next := step{layout: current.GetNextRevision()}
		next.changeOneNode(target)
		next.copyFlags(target)
		if isEqual(next.layout, current) {
			return steps
		}
		if count := len(steps); count > 0 {
			steps[count-1].reversedSteps = reverseReplacement(steps[count-1], next)
		}
		steps, current = append(steps, next), next.layout
	}
}

// reverseReplacement returns nil unless removal removes the predecessor of the node that promotion promotes, and leaves several other voters.
func reverseReplacement(promotion, removal step) []step {
	replacement := promotion.promoted
	if replacement == nil || promotion.layout.FindNode(replacement.Replaces) == nil || removal.layout.FindNode(replacement.Replaces) != nil || removal.layout.CountVoters() < 3 {
		return nil
	}
	first := step{layout: removal.layout, description: removal.description, changesVoters: true}
	first.layout.Revision, first.layout.Nodes = promotion.layout.Revision, slices.Clone(removal.layout.Nodes)
	learner := first.layout.FindNode(replacement.ID)
	learner.IsLearner, learner.Replaces = true, replacement.Replaces
	if first.layout.PreferredLeader == replacement.ID {
		first.layout.PreferredLeader = first.layout.ListVoters()[0]
	}
	return []step{first, {layout: removal.layout, description: promotion.description, changesVoters: true, promoted: replacement}}
}

func (s *step) changeOneNode(target topology.Layout) {
	layout := &s.layout
	isRemoved := func(node topology.Node) bool { return target.FindNode(node.ID) == nil }
	isNew := func(node topology.Node) bool { return layout.FindNode(node.ID) == nil }
	isReplaced := func(node topology.Node) bool {
		return slices.ContainsFunc(layout.Nodes, func(other topology.Node) bool { return other.Replaces == node.ID && !other.IsLearner })
	}
	if node := findFirst(layout.Nodes, func(node topology.Node) bool { return isRemoved(node) && (node.IsLearner || isReplaced(node)) }); node != nil {
		removed := *node
		s.removeMember(removed)
		// A learner is the only record of its change, so its successor is added in the same step.
		if successor := findFirst(target.Nodes, func(node topology.Node) bool { return isNew(node) && node.Replaces == removed.Replaces }); successor != nil && removed.IsLearner {
			s.addLearner(*successor)
			s.description += fmt.Sprintf(" instead of learner %d", removed.ID)
		}
	} else if node := findFirst(layout.Nodes, func(node topology.Node) bool {
		return node.IsLearner && !target.FindNode(node.ID).IsLearner
	}); node != nil {
		node.IsLearner, s.promoted = false, node
		s.description, s.changesVoters = fmt.Sprintf("promote node %d on %s", node.ID, node.Machine), true
	} else if node := findFirst(target.Nodes, isNew); node != nil {
		s.addLearner(*node)
	} else if node := findFirst(layout.Nodes, isRemoved); node != nil {
		s.removeMember(*node)
	}
}

func (s *step) addLearner(node topology.Node) {
	node.IsLearner = true
	s.layout.Nodes = append(s.layout.Nodes, node)
	s.description = fmt.Sprintf("add learner %d on %s at %s", node.ID, node.Machine, node.GetClientAddress())
}

func (s *step) removeMember(node topology.Node) {
	removeNode(&s.layout, node.ID)
	s.description, s.changesVoters = fmt.Sprintf("remove node %d on %s", node.ID, node.Machine), !node.IsLearner
}

// copyFlags takes from target what needs no step of its own.
func (s *step) copyFlags(target topology.Layout) {
	layout := &s.layout
	for index := range layout.Nodes {
		node := &layout.Nodes[index]
		node.Replica = index
		if planned := target.FindNode(node.ID); planned != nil {
			if node.Zone != planned.Zone {
				s.description = cmp.Or(s.description, zoneStepDescription)
			}
			node.IsDrained, node.Zone = planned.IsDrained, planned.Zone
		}
		// A learner keeps the ID of a removed predecessor, so that a cancellation completes its replacement.
		if layout.FindNode(node.Replaces) == nil && !node.IsLearner {
			node.Replaces = raft.None
		}
	}
	if topology.CanLead(layout.FindNode(target.PreferredLeader)) {
		layout.PreferredLeader = target.PreferredLeader
	} else if layout.FindNode(layout.PreferredLeader) == nil {
		layout.PreferredLeader = findFirst(layout.Nodes, func(node topology.Node) bool { return !node.IsLearner }).ID
	}
	if s.description == "" {
		s.description = fmt.Sprintf("prefer node %d on %s as the leader", layout.PreferredLeader, layout.FindNode(layout.PreferredLeader).Machine)
	}
}

func findFirst(nodes []topology.Node, isMatch func(topology.Node) bool) *topology.Node {
	if index := slices.IndexFunc(nodes, isMatch); index >= 0 {
		return &nodes[index]
	}
	return nil
}

// isEqual ignores the revisions.
func isEqual(a, b topology.Layout) bool {
	return a.PreferredLeader == b.PreferredLeader && slices.Equal(a.Nodes, b.Nodes)
}

// hasEqualPlacement also ignores what a plan chooses freely: IDs, ports and the preferred leader.
func hasEqualPlacement(a, b topology.Layout) bool {
	return slices.EqualFunc(a.Nodes, b.Nodes, func(a, b topology.Node) bool {
		return a.Machine == b.Machine && a.IsLearner == b.IsLearner && a.IsDrained == b.IsDrained && a.Replaces == b.Replaces
	})
}
