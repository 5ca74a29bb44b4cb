package monitor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Sample is the status of a cluster, and the time at which its query started.
type Sample struct {
	Time   time.Time
	Status adminclient.ClusterStatus
}

// Overview is what the status page and status --watch show.
type Overview struct {
	ClusterID string
	Time      time.Time
	// HasLoad is false if there was no previous sample. Every Load is then zero.
	HasLoad bool
	Load
	ReadableCount, WritableCount, NodeCount, ReadyCount int
	// Problems has one group for each kind and machine. WorstProblem is empty if there is none.
	Problems     []health.Problems
	WorstProblem health.Kind
	Tolerance    health.Tolerance
	Group        *adminclient.GroupStatus
	Machines     []MachineSummary
	Shards       []ShardSummary
}

// MachineSummary holds the totals of one machine.
type MachineSummary struct {
	Name, Zone string
	Load
	NodeCount, ReadyCount, LeaderCount int
	StateMemory                        int64
	// Disk and Gateway are zero unless the supervisor has responded.
	Disk    adminapi.DiskSpace
	Gateway *adminapi.GatewayStatus
	// Problem is the most important for which the machine is at fault.
	Problem health.Kind
}

// ShardSummary is one shard. Nodes has the indexes of Overview.Machines, with nil for no replica.
type ShardSummary struct {
	Index             int
	CanRead, CanWrite bool
	Problems          string
	Load
	// Leader is an element of Nodes, or nil.
	Leader *NodeSummary
	Nodes  []*NodeSummary
	// MaxLag is the largest Lag of Nodes.
	MaxLag uint64
}

// NodeSummary is one node. Problem is the most important one, or empty.
type NodeSummary struct {
	adminclient.MemberStatus
	Problem            health.Kind
	IsReady, IsLearner bool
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
			Index: shard.Shard, CanRead: shard.CanRead(), CanWrite: shard.CanWrite(), Problems: shard.DescribeHealth(),
			Nodes: make([]*NodeSummary, len(overview.Machines)),
		}
		problems := shard.ListProblems()
		for _, member := range shard.Members {
			load := computeLoad(previousStatuses[member.ID], member.Status, current.Time.Sub(previous.Time))
			overview.addNode(&summary, machineIndexes[member.Machine], summarizeNode(member, shard.FindLeaderMember(), problems), load, member.ID == shard.Leader)
		}
		overview.Shards = append(overview.Shards, summary)
	}
	for _, machine := range current.Status.Machines {
		if index, found := machineIndexes[machine.Name]; found {
			overview.Machines[index].Disk, overview.Machines[index].Gateway = machine.Disk, machine.Gateway
		}
	}
	overview.Tolerance, overview.Group = current.Status.ComputeTolerance(), current.Status.Group
	overview.ReadableCount, overview.WritableCount = current.Status.CountAvailable()
	overview.Problems = current.Status.ListProblems().GroupByMachine()
	for _, group := range slices.Backward(overview.Problems) {
		overview.WorstProblem = group[0].Kind
		if index, found := machineIndexes[group[0].Machine]; found {
			overview.Machines[index].Problem = group[0].Kind
		}
	}
	return overview
}

// DescribeState says in one line which requests fail, and which machines are at fault.
func (o *Overview) DescribeState() string {
	state, shardCount := "degraded", len(o.Shards)
	switch {
	case o.ReadableCount < shardCount:
		state = fmt.Sprintf("%d of %d shards cannot read, %d cannot write", shardCount-o.ReadableCount, shardCount, shardCount-o.WritableCount)
	case o.WritableCount < shardCount:
		state = fmt.Sprintf("%d of %d shards cannot write", shardCount-o.WritableCount, shardCount)
	case len(o.Problems) == 0:
		return "healthy"
	}
	var names []string
	for _, machine := range o.Machines {
		if machine.Problem != "" {
			names = append(names, machine.Name)
		}
	}
	if len(names) == 0 {
		return state
	}
	return state + "; at fault: " + strings.Join(names, ", ")
}

// addMachines lists the machines that have nodes, shorter names first so that m2 precedes m10.
func (o *Overview) addMachines(status adminclient.ClusterStatus) (indexes map[string]int) {
	indexes = map[string]int{}
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			indexes[member.Machine] = 0
		}
	}
	names := slices.SortedFunc(maps.Keys(indexes), health.CompareNames)
	for index, name := range names {
		indexes[name], o.Machines = index, append(o.Machines, MachineSummary{Name: name})
	}
	return indexes
}

func (o *Overview) addNode(shard *ShardSummary, machineIndex int, node *NodeSummary, load Load, isLeader bool) {
	machine := &o.Machines[machineIndex]
	shard.Nodes[machineIndex], shard.MaxLag = node, max(shard.MaxLag, node.Lag)
	machine.Zone = node.Zone
	o.addLoad(load)
	shard.addLoad(load)
	machine.addLoad(load)
	o.NodeCount++
	machine.NodeCount++
	if node.IsReady {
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

func summarizeNode(member adminclient.MemberStatus, leader *adminclient.MemberStatus, problems health.Problems) *NodeSummary {
	problems = problems.SelectNode(member.ID)
	node := &NodeSummary{MemberStatus: member, IsReady: problems.FindUnready() == ""}
	if len(problems) > 0 {
		node.Problem = problems[0].Kind
	}
	if leader == nil {
		return node
	}
	for _, peer := range leader.Status.Replica.Peers {
		if peer.ID != member.ID {
			continue
		}
		node.Lag, node.IsLearner = computeLag(leader.Status.Replica.CommitIndex, peer.MatchIndex), peer.IsLearner
	}
	return node
}
