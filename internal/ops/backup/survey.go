package backup

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// shardSurvey holds the answers of all nodes that any source lists for a shard, and the layouts that they prove.
type shardSurvey struct {
	// queried includes removed nodes.
	queried []Member
	// committed is the newest layout that is known to be committed, and pending holds the later ones in any log.
	committed topology.Layout
	pending   []topology.Layout
	// layout is that of the most up-to-date log, unless committed is newer.
	layout topology.Layout
}

// surveyShard queries the nodes in the cluster file, and then those that their answers name.
func surveyShard(ctx context.Context, client *adminclient.Client, shard int) shardSurvey {
	configured := client.GetCluster().GetLayout(shard)
	var queried []Member
	for known := slices.Clone(configured.Nodes); len(queried) < len(known); {
		for _, member := range queryMembers(ctx, client, known[len(queried):]) {
			queried = append(queried, member)
			memberships := []raft.Membership{member.Inventory.Members, member.Inventory.CommittedMembers}
			for _, stated := range member.Inventory.PeerMemberships {
				memberships = append(memberships, stated.Members)
			}
			known = appendMissingNodes(known, decodeLayouts(shard, memberships...)...)
		}
	}
	return newShardSurvey(configured, queried)
}

// AwaitPeerLayouts is Client.WithPeerLayouts after two redial intervals of the peer transport, in which
// unlisted members connect to nodes that have just started.
func AwaitPeerLayouts(ctx context.Context, client *adminclient.Client) *adminclient.Client {
	clock.SleepUntilDone(ctx, min(client.GetCluster().Timing.ElectionTimeout/2, 2*time.Second))
	return client.WithPeerLayouts(ctx)
}

func newShardSurvey(configured topology.Layout, queried []Member) shardSurvey {
	s, shard := shardSurvey{queried: queried, committed: configured}, configured.Shard
	// Revisions are comparable only within one origin and epoch.
	holders := selectLargestGroup(queried, func(a, b *Member) bool { return a.hasLog() && b.hasLog() && haveSameOrigin(a, b) })
	best := selectSeed(holders, configured)
	holders = filterMembers(holders, func(member *Member) bool { return member.getLogEpoch() == best.getLogEpoch() })
	for _, member := range holders {
		s.committed = selectNewestLayout(s.committed, member.Inventory.CommittedMembers)
	}
	for _, member := range queried {
		for _, stated := range member.Inventory.PeerMemberships {
			if !best.hasLog() || stated.Origin == best.getHistory().Origin {
				s.committed = selectNewestLayout(s.committed, stated.Members)
			}
		}
	}
	for _, member := range holders {
		s.pending = append(s.pending, decodeLayouts(shard, member.Inventory.Members)...)
	}
	s.pending = slices.DeleteFunc(s.pending, func(layout topology.Layout) bool { return layout.Revision.Number <= s.committed.Revision.Number })
	s.layout = selectNewestLayout(s.committed, best.Inventory.Members)
	return s
}

// decodeLayouts omits the memberships that are empty or invalid.
func decodeLayouts(shard int, memberships ...raft.Membership) (layouts []topology.Layout) {
	for _, membership := range memberships {
		if layout, err := topology.DecodeLayout(shard, membership); err == nil {
			layouts = append(layouts, layout)
		}
	}
	return layouts
}

func selectNewestLayout(newest topology.Layout, membership raft.Membership) topology.Layout {
	if layout, err := topology.DecodeLayout(newest.Shard, membership); err == nil && layout.Revision.Number > newest.Revision.Number {
		return layout
	}
	return newest
}

func appendMissingNodes(nodes []topology.Node, layouts ...topology.Layout) []topology.Node {
	for _, layout := range layouts {
		for _, node := range layout.Nodes {
			if !slices.ContainsFunc(nodes, func(other topology.Node) bool { return other.ID == node.ID }) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// listPossibleLayouts returns the layouts whose majorities may have acknowledged the last writes.
func (s *shardSurvey) listPossibleLayouts() []topology.Layout {
	return append([]topology.Layout{s.layout, s.committed}, s.pending...)
}

// listMembers returns the answers of the nodes of layouts. Each has its role in the first layout that lists it.
func (s *shardSurvey) listMembers(layouts ...topology.Layout) (members []Member) {
	for _, node := range appendMissingNodes(nil, layouts...) {
		member := s.getMember(node.ID)
		member.Node = node
		members = append(members, member)
	}
	return members
}

func (s *shardSurvey) getMember(id raft.NodeID) Member {
	if index := slices.IndexFunc(s.queried, func(member Member) bool { return member.Node.ID == id }); index >= 0 {
		return s.queried[index]
	}
	return Member{Err: errNotQueried}
}

// selectSeed returns the member with the most up-to-date log, or the zero value if there is no member. As in an election,
// that log includes every committed entry that any of the others holds. Among equal logs it prefers a voter of layout, then a learner.
func selectSeed(members []Member, layout topology.Layout) (seed Member) {
	for index, member := range members {
		best, position := seed.Inventory.GetLastPosition(), member.Inventory.GetLastPosition()
		seedNode, node := layout.FindNode(seed.Node.ID), layout.FindNode(member.Node.ID)
		if index == 0 || best.IsBefore(position) || best == position && (seedNode == nil || seedNode.IsLearner) && node != nil {
			seed = member
		}
	}
	return seed
}
