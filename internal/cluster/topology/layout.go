package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Format versions of raft.Member.Location. A node without a zone or GroupEpoch has the first, which 0.3.0 can decode.
const (
	locationVersion       = 1
	zonedLocationVersion  = 2
	markedLocationVersion = 3
)

// Revision identifies one layout of a shard. The zero value stands for the generated layout.
type Revision struct {
	// Number increases by 1 with each change.
	Number uint64 `json:"number"`
	// LastNodeID is at least the highest ID that the shard has ever had, so that none is reused.
	LastNodeID raft.NodeID `json:"last_node_id"`
}

// Layout is the membership of one shard, with everything that other nodes, clients and supervisors
// need to know about it. The shard's log is its authority; cluster files and hints hold copies.
type Layout struct {
	Shard           int         `json:"shard"`
	Revision        Revision    `json:"revision"`
	PreferredLeader raft.NodeID `json:"preferred_leader"`
	Nodes           []Node      `json:"nodes"`
	// GroupEpoch is the epoch of the configuration group that has planned this layout, or 0. The shard
	// refuses the steps of earlier epochs. A Cluster does not keep it.
	GroupEpoch uint64 `json:"group_epoch,omitzero"`
}

// GetLayout returns the layout of shard. The caller may modify it.
func (c *Cluster) GetLayout(shard int) Layout {
	return Layout{Shard: shard, Revision: c.Revisions[shard], PreferredLeader: c.PreferredLeaders[shard], Nodes: slices.Clone(c.GetShardNodes(shard))}
}

// ListChangedLayouts returns the layouts that have changed since the cluster was generated, and are known to belong to c.Incarnation.
func (c *Cluster) ListChangedLayouts() []Layout {
	var layouts []Layout
	for shard, revision := range c.Revisions {
		if revision.Number > 0 && !c.IsUnconfirmed(shard) {
			layouts = append(layouts, c.GetLayout(shard))
		}
	}
	return layouts
}

// SumRevisions returns a number that increases with each newer element of ListChangedLayouts.
func (c *Cluster) SumRevisions() (sum uint64) {
	for shard, revision := range c.Revisions {
		if !c.IsUnconfirmed(shard) {
			sum += revision.Number
		}
	}
	return sum
}

// MergeLayouts returns the cluster with those of layouts that are newer than its own, or c itself if none is.
// Each layout must belong to c.Incarnation, and have passed CheckLayout or DecodeLayout. Only a document adds shards, so it ignores further ones.
func (c *Cluster) MergeLayouts(layouts ...Layout) *Cluster {
	newer := map[int]Layout{}
	for _, layout := range layouts {
		if layout.Shard < c.ShardCount && layout.Revision.Number >= c.getMinAcceptedRevision(layout.Shard) && layout.Revision.Number > newer[layout.Shard].Revision.Number {
			newer[layout.Shard] = layout
		}
	}
	return c.ReplaceLayouts(newer)
}

// ReplaceLayouts is MergeLayouts without the comparison of revisions. newer is indexed by shard.
func (c *Cluster) ReplaceLayouts(newer map[int]Layout) *Cluster {
	if len(newer) == 0 {
		return c
	}
	merged := *c
	merged.Unconfirmed = nil
	for shard, incarnation := range c.Unconfirmed {
		if _, isReplaced := newer[shard]; !isReplaced {
			merged.markUnconfirmed(shard, incarnation)
		}
	}
	merged.Nodes, merged.Machines = make([]Node, 0, len(c.Nodes)+len(newer)), slices.Clone(c.Machines)
	merged.Revisions, merged.PreferredLeaders = slices.Clone(c.Revisions), slices.Clone(c.PreferredLeaders)
	var changedNodes []Node
	for shard := range c.ShardCount {
		layout, isNewer := newer[shard]
		if !isNewer {
			merged.Nodes = append(merged.Nodes, c.GetShardNodes(shard)...)
			continue
		}
		merged.Revisions[shard], merged.PreferredLeaders[shard] = layout.Revision, layout.PreferredLeader
		for replica, node := range layout.Nodes {
			node.Shard, node.Replica = shard, replica
			merged.Nodes = append(merged.Nodes, node)
			changedNodes = append(changedNodes, node)
		}
	}
	// The order of the machines decides their monitor ports. IDs increase with time, so a process that
	// learns several layouts at once orders new machines like one that has followed each change.
	slices.SortFunc(changedNodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	for _, node := range changedNodes {
		merged.recordMachine(node)
	}
	merged.copyZonesToNodes()
	return &merged
}

// WithMachines returns a copy of c that has machines, in their order, and then its other ones. Addresses that c knows stay.
func (c *Cluster) WithMachines(machines []Machine) *Cluster {
	result := *c
	result.Machines, result.Nodes = slices.Clone(machines), slices.Clone(c.Nodes)
	for index, machine := range machines {
		if known, found := c.FindMachine(machine.Name); found {
			known.Zone = cmp.Or(machine.Zone, known.Zone)
			result.Machines[index] = known
		}
	}
	extended := result.AppendMachines(c.Machines)
	extended.copyZonesToNodes()
	return extended
}

func (c *Cluster) copyZonesToNodes() {
	zones := make(map[string]string, len(c.Machines))
	for _, machine := range c.Machines {
		zones[machine.Name] = machine.Zone
	}
	for index := range c.Nodes {
		c.Nodes[index].Zone = zones[c.Nodes[index].Machine]
	}
}

func (c *Cluster) recordMachine(node Node) {
	index := slices.IndexFunc(c.Machines, func(machine Machine) bool { return machine.Name == node.Machine })
	if index < 0 {
		index, c.Machines = len(c.Machines), append(c.Machines, Machine{Name: node.Machine})
	}
	c.Machines[index].Host, c.Machines[index].ListenHost = node.Host, node.ListenHost
	c.Machines[index].Zone = cmp.Or(node.Zone, c.Machines[index].Zone)
}

// CheckLayout returns an error unless layout describes a shard of c, and its preferred leader is a voter.
func (c *Cluster) CheckLayout(layout Layout) error {
	if err := c.CheckShards(layout.Shard); err != nil {
		return err
	}
	return layout.checkPreferredLeader()
}

func (l Layout) checkPreferredLeader() error {
	if node := l.FindNode(l.PreferredLeader); node == nil || node.IsLearner {
		return fmt.Errorf("preferred leader %d is not a voter of shard %d", l.PreferredLeader, l.Shard)
	}
	return nil
}

// ValidateChange returns an error unless next, a successor of the shard's layout, gives a valid cluster
// file. So it has at most one node on a machine, and no machine holds a majority of several voters.
func (c *Cluster) ValidateChange(next Layout) error {
	if err := c.CheckLayout(next); err != nil {
		return err
	}
	current := c.GetLayout(next.Shard)
	if next.FallsToOneVoter(current) {
		return fmt.Errorf("shard %d would have one voter, which puts its majority on one machine", next.Shard)
	}
	if err := next.CheckAddresses(current); err != nil {
		return err
	}
	for _, node := range next.Nodes {
		if current.FindNode(node.ID) != nil {
			continue
		}
		if node.ID <= current.GetLastNodeID() {
			return fmt.Errorf("new node ID %d must exceed %d, because IDs are never reused", node.ID, current.GetLastNodeID())
		}
		for _, other := range c.Nodes {
			if node.SharesPort(other) {
				return fmt.Errorf("new node %d would share a port with node %d on host %s", node.ID, other.ID, node.Host)
			}
		}
	}
	return cmp.Or(c.checkAlone(next), c.checkJoinedMachinePorts(next))
}

// FallsToOneVoter reports whether l leaves one of the several voters of current. The replacement of a single voter passes through two.
func (l Layout) FallsToOneVoter(current Layout) bool {
	return l.CountVoters() == 1 && (current.CountVoters() > 2 || current.CountVoters() == 2 && !current.HasReplacingVoter())
}

// CheckAddresses returns an error if l gives a member of current another machine, host or port.
func (l Layout) CheckAddresses(current Layout) error {
	formatAddress := func(node Node) string {
		return fmt.Sprintf("machine %s, host %s and ports %v", node.Machine, node.Host, node.ListPorts())
	}
	for _, node := range l.Nodes {
		if member := current.FindNode(node.ID); member != nil && formatAddress(*member) != formatAddress(node) {
			return fmt.Errorf("the command's cluster file gives node %d %s, but a running node has %s: use a current copy of the file", node.ID, formatAddress(node), formatAddress(*member))
		}
	}
	return nil
}

// SharesPort reports whether other is another node that uses one of the ports of n on the same host.
func (n Node) SharesPort(other Node) bool {
	return n.ID != other.ID && NormalizeHost(n.Host) == NormalizeHost(other.Host) &&
		slices.ContainsFunc(other.ListPorts(), func(port int) bool { return slices.Contains(n.ListPorts(), port) })
}

// checkAlone applies the rules of the cluster file to a cluster that has layout as its only shard.
func (c *Cluster) checkAlone(layout Layout) error {
	alone, shard := *c, layout.Shard
	alone.ShardCount, alone.Machines, alone.Nodes = 1, nil, nil
	alone.Revisions, alone.PreferredLeaders, layout.Shard = make([]Revision, 1), make([]raft.NodeID, 1), 0
	_, err := ParseCluster(alone.MergeLayouts(layout).Format())
	if invalid, ok := errors.AsType[*valueError](err); ok {
		// The line and the path are those of a file that exists only in memory.
		return fmt.Errorf("shard %d: %s = %#v: %s", shard, invalid.key[strings.LastIndex(invalid.key, ".")+1:], invalid.value, invalid.problem)
	}
	return err
}

// NormalizeHost returns the name under which host's ports are counted. All loopback hosts share one.
func NormalizeHost(host string) string {
	if IsLoopback(host) {
		return "localhost"
	}
	return strings.ToLower(host)
}

// ListPorts returns the client, peer and admin ports.
func (n Node) ListPorts() []int { return []int{n.ClientPort, n.PeerPort, n.AdminPort} }

// FindNode returns a pointer into Nodes, or nil.
func (l Layout) FindNode(id raft.NodeID) *Node {
	if index := slices.IndexFunc(l.Nodes, func(node Node) bool { return node.ID == id }); index >= 0 {
		return &l.Nodes[index]
	}
	return nil
}

// CountVoters returns the number of nodes that are not learners.
func (l Layout) CountVoters() (count int) {
	for _, node := range l.Nodes {
		if !node.IsLearner {
			count++
		}
	}
	return count
}

// HasReplacingVoter reports whether a replacement has been promoted, and its predecessor is not removed yet.
func (l Layout) HasReplacingVoter() bool {
	return slices.ContainsFunc(l.Nodes, func(node Node) bool { return !node.IsLearner && node.Replaces != raft.None })
}

// ListVoters returns the IDs of the nodes that are not learners.
func (l Layout) ListVoters() (ids []raft.NodeID) {
	for _, node := range l.Nodes {
		if !node.IsLearner {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// GetLastNodeID returns an upper bound of the IDs that the shard has ever had.
func (l Layout) GetLastNodeID() raft.NodeID {
	last := l.Revision.LastNodeID
	for _, node := range l.Nodes {
		last = max(last, node.ID)
	}
	return last
}

// GetNextRevision returns a copy of the layout with the following revision.
func (l Layout) GetNextRevision() Layout {
	l.Revision, l.Nodes = Revision{Number: l.Revision.Number + 1, LastNodeID: l.GetLastNodeID()}, slices.Clone(l.Nodes)
	return l
}

// GetMembership returns the form in which the log stores the layout. Each Location repeats the revision.
func (l Layout) GetMembership() raft.Membership {
	var membership raft.Membership
	for _, node := range l.Nodes {
		location := wire.AppendUint(nil, locationVersion)
		if l.GroupEpoch != 0 {
			location = wire.AppendUint(wire.AppendBytes(wire.AppendUint(nil, markedLocationVersion), node.Zone), l.GroupEpoch)
		} else if node.Zone != "" {
			location = wire.AppendBytes(wire.AppendUint(nil, zonedLocationVersion), node.Zone)
		}
		location = wire.AppendUint(wire.AppendUint(location, l.Revision.Number), l.Revision.LastNodeID)
		location = wire.AppendUint(wire.AppendUint(location, l.PreferredLeader), node.Replaces)
		location = wire.AppendBool(location, node.IsDrained)
		for _, text := range []string{node.Machine, node.Host, node.ListenHost} {
			location = wire.AppendBytes(location, text)
		}
		for _, port := range node.ListPorts() {
			location = wire.AppendUint(location, port)
		}
		membership = append(membership, raft.Member{ID: node.ID, IsLearner: node.IsLearner, Location: string(location)})
	}
	return membership
}

// DecodeLayout is the inverse of Layout.GetMembership.
func DecodeLayout(shard int, membership raft.Membership) (Layout, error) {
	layout, err := decodeLocations(shard, membership)
	if err != nil {
		return Layout{}, err
	}
	return layout, layout.checkPreferredLeader()
}

// DecodeNode returns the node that one member of a layout describes.
func DecodeNode(shard int, member raft.Member) (Node, error) {
	layout, err := decodeLocations(shard, raft.Membership{member})
	if err != nil {
		return Node{}, err
	}
	return layout.Nodes[0], nil
}

func decodeLocations(shard int, membership raft.Membership) (Layout, error) {
	layout := Layout{Shard: shard}
	for replica, member := range membership {
		reader := wire.NewReader([]byte(member.Location))
		var zone string
		switch version := reader.ReadUint(); version {
		case locationVersion:
		case zonedLocationVersion:
			zone = string(reader.ReadBytes())
		case markedLocationVersion:
			zone, layout.GroupEpoch = string(reader.ReadBytes()), reader.ReadUint()
		default:
			reader.Fail("format version is %d, expected %d to %d", version, locationVersion, markedLocationVersion)
		}
		layout.Revision, layout.PreferredLeader = Revision{Number: reader.ReadUint(), LastNodeID: raft.ReadNodeID(&reader)}, raft.ReadNodeID(&reader)
		layout.Nodes = append(layout.Nodes, Node{
			ID: member.ID, Shard: shard, Replica: replica, IsLearner: member.IsLearner, Replaces: raft.ReadNodeID(&reader), IsDrained: reader.ReadBool(),
			Machine: string(reader.ReadBytes()), Host: string(reader.ReadBytes()), ListenHost: string(reader.ReadBytes()), Zone: zone,
			ClientPort: int(reader.ReadBounded(maxPort)), PeerPort: int(reader.ReadBounded(maxPort)), AdminPort: int(reader.ReadBounded(maxPort)),
		})
		if err := reader.Finish(); err != nil {
			return Layout{}, fmt.Errorf("location of node %d: %w", member.ID, err)
		}
	}
	return layout, nil
}
