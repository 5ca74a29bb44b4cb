package monitor

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Sample is the status of a cluster, and the time at which its query started.
type Sample struct {
	Time   time.Time
	Status adminclient.ClusterStatus
}

// Load is a number of reads and writes per second.
type Load struct{ ReadRate, WriteRate float64 }

func (l *Load) addLoad(other Load) {
	l.ReadRate += other.ReadRate
	l.WriteRate += other.WriteRate
}

// Overview is what the status page and status --watch show.
type Overview struct {
	ClusterID string
	Time      time.Time
	// HasLoad is false if there was no previous sample. Every Load is then zero.
	HasLoad bool
	Load
	ServingCount, NodeCount, ReadyCount int
	Machines                            []MachineSummary
	Shards                              []ShardSummary
}

// MachineSummary holds the totals of one machine.
type MachineSummary struct {
	Name string
	Load
	NodeCount, ReadyCount, LeaderCount int
	StateMemory                        int64
}

// ShardSummary is one shard. Nodes has the indexes of Overview.Machines, with nil for no replica.
type ShardSummary struct {
	Index     int
	IsServing bool
	Problems  string
	Load
	// Leader is an element of Nodes, or nil.
	Leader *NodeSummary
	Nodes  []*NodeSummary
	// MaxLag is the largest Lag of Nodes.
	MaxLag uint64
}

// NodeSummary is one node. Problem is empty if it is ready.
type NodeSummary struct {
	adminclient.MemberStatus
	Problem   string
	IsLearner bool
	// Lag counts the committed entries that the node has not confirmed to the leader.
	Lag uint64
}

// NewOverview summarizes current, with the load since previous, which may be the zero Sample.
func NewOverview(previous, current Sample) *Overview {
	overview := &Overview{ClusterID: current.Status.ClusterID, Time: current.Time, HasLoad: !previous.Time.IsZero()}
	previousStatuses := map[raft.NodeID]*adminapi.NodeStatus{}
	for _, shard := range previous.Status.Shards {
		for _, member := range shard.Members {
			previousStatuses[member.ID] = member.Status
		}
	}
	machineIndexes := overview.addMachines(current.Status)
	for _, shard := range current.Status.Shards {
		summary := ShardSummary{
			Index: shard.Shard, IsServing: shard.IsServing, Problems: shard.DescribeProblems(),
			Nodes: make([]*NodeSummary, len(overview.Machines)),
		}
		for _, member := range shard.Members {
			load := computeLoad(previousStatuses[member.ID], member.Status, current.Time.Sub(previous.Time))
			overview.addNode(&summary, machineIndexes[member.Machine], summarizeNode(member, shard.FindLeaderMember()), load, member.ID == shard.Leader)
		}
		if shard.IsServing {
			overview.ServingCount++
		}
		overview.Shards = append(overview.Shards, summary)
	}
	return overview
}

// addMachines lists the machines that have nodes, shorter names first so that m2 precedes m10.
func (o *Overview) addMachines(status adminclient.ClusterStatus) (indexes map[string]int) {
	indexes = map[string]int{}
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			indexes[member.Machine] = 0
		}
	}
	names := slices.SortedFunc(maps.Keys(indexes), func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	for index, name := range names {
		indexes[name], o.Machines = index, append(o.Machines, MachineSummary{Name: name})
	}
	return indexes
}

func (o *Overview) addNode(shard *ShardSummary, machineIndex int, node *NodeSummary, load Load, isLeader bool) {
	machine := &o.Machines[machineIndex]
	shard.Nodes[machineIndex], shard.MaxLag = node, max(shard.MaxLag, node.Lag)
	o.addLoad(load)
	shard.addLoad(load)
	machine.addLoad(load)
	o.NodeCount++
	machine.NodeCount++
	if node.Problem == "" {
		o.ReadyCount++
		machine.ReadyCount++
	}
	if node.Status != nil {
		machine.StateMemory += node.Status.Replica.MemoryBytes
	}
	if isLeader {
		shard.Leader = node
		machine.LeaderCount++
	}
}

func summarizeNode(member adminclient.MemberStatus, leader *adminclient.MemberStatus) *NodeSummary {
	node := &NodeSummary{MemberStatus: member, Problem: describeProblem(member.Status)}
	if leader == nil {
		return node
	}
	for _, peer := range leader.Status.Replica.Peers {
		if peer.ID != member.ID {
			continue
		}
		node.Lag, node.IsLearner = computeLag(leader.Status.Replica.CommitIndex, peer.MatchIndex), peer.IsLearner
		node.Problem = cmp.Or(node.Problem, peer.DescribeProblem())
	}
	return node
}

// computeLoad returns zero unless both statuses come from one process, whose counters never decrease.
func computeLoad(previous, current *adminapi.NodeStatus, interval time.Duration) Load {
	if previous == nil || current == nil || previous.ProcessID != current.ProcessID || interval <= 0 {
		return Load{}
	}
	computeRate := func(name string) float64 {
		return float64(current.Counters[name]-min(current.Counters[name], previous.Counters[name])) / interval.Seconds()
	}
	return Load{ReadRate: computeRate("lease_reads") + computeRate("quorum_reads"), WriteRate: computeRate("applied_writes")}
}
