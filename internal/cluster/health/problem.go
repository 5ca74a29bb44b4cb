// Package health is the one definition of health. From the status of a node it derives whether that node
// answers reads and commits writes, and which nodes have which problems. A shard can read, or write, if one
// of its nodes can. The status command, the probes, the status page and the alerts only present these results.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Kind identifies a problem in JSON and in the labels of metrics.
type Kind string

// The values of Kind.
const (
	Down               Kind = "down"
	Loading            Kind = "loading"
	Excluded           Kind = "excluded"
	Empty              Kind = "empty"
	DiskStalled        Kind = "disk_stalled"
	Recovering         Kind = "recovering"
	OldEpoch           Kind = "old_epoch"
	Isolated           Kind = "isolated"
	Unresponsive       Kind = "unresponsive"
	Lagging            Kind = "lagging"
	NoLeader           Kind = "no_leader"
	NoLease            Kind = "no_lease"
	Diverged           Kind = "diverged"
	ClockStopped       Kind = "clock_stopped"
	ClockDrift         Kind = "clock_drift"
	MemoryLow          Kind = "memory_low"
	Conflict           Kind = "conflict"
	WritesReplaced     Kind = "writes_replaced"
	RecoveryIgnored    Kind = "recovery_ignored"
	GatewayDown        Kind = "gateway_down"
	Crashed            Kind = "crashed"
	DiskSpaceLow       Kind = "disk_space_low"
	IdentityUnwritable Kind = "identity_unwritable"
	LoopLag            Kind = "loop_lag"
	DiskSlow           Kind = "disk_slow"
	SlowResponses      Kind = "slow_responses"
	NoCommitQuorum     Kind = "no_commit_quorum"
	SlotsDisabled      Kind = "slots_disabled"
	MemoryLimit        Kind = "memory_limit"
	MemoryNearLimit    Kind = "memory_near_limit"

	ConfigurationDown Kind = "configuration_down"
	ConfigurationNode Kind = "configuration_node"
)

// Class says what a problem means for an operator.
type Class string

const (
	// ClassUnsafe may cause a wrong answer.
	ClassUnsafe Class = "unsafe"
	// ClassFailed needs a repair of the machine.
	ClassFailed Class = "failed"
	// ClassDegraded costs time, or precedes a failure.
	ClassDegraded Class = "degraded"
	// ClassWaiting normally ends by itself.
	ClassWaiting Class = "waiting"
	// ClassShard is a state of the shard, for which the reporting machine is not at fault.
	ClassShard Class = "shard"
)

type definition struct {
	kind      Kind
	class     Class
	isUnready bool
	// explained lists the kinds that are consequences if the same node has them.
	explained []Kind
}

var replicationSymptoms = []Kind{Recovering, Isolated, Unresponsive, Lagging, NoLeader, NoLease, SlowResponses}

// definitions is ordered by importance. A cause precedes its consequences.
var definitions = []definition{
	{Down, ClassFailed, true, replicationSymptoms},
	{Loading, ClassWaiting, true, replicationSymptoms},
	{Excluded, ClassFailed, true, replicationSymptoms},
	{Empty, ClassWaiting, true, replicationSymptoms},
	{DiskStalled, ClassFailed, true, []Kind{Unresponsive, Lagging, DiskSlow, SlowResponses}},
	{Recovering, ClassWaiting, true, replicationSymptoms},
	{OldEpoch, ClassWaiting, true, replicationSymptoms},
	{Isolated, ClassFailed, true, replicationSymptoms},
	{Unresponsive, ClassFailed, true, replicationSymptoms},
	{Conflict, ClassUnsafe, false, nil},
	{WritesReplaced, ClassUnsafe, false, nil},
	{Diverged, ClassUnsafe, false, nil},
	{ClockStopped, ClassUnsafe, false, []Kind{ClockDrift, NoLease}},
	{ClockDrift, ClassUnsafe, false, nil},
	{MemoryLow, ClassFailed, false, nil},
	{RecoveryIgnored, ClassFailed, false, nil},
	{GatewayDown, ClassFailed, false, nil},
	{Crashed, ClassDegraded, false, nil},
	{DiskSpaceLow, ClassDegraded, false, nil},
	{IdentityUnwritable, ClassDegraded, false, nil},
	{LoopLag, ClassDegraded, false, []Kind{DiskSlow, SlowResponses}},
	{DiskSlow, ClassDegraded, false, []Kind{SlowResponses}},
	{SlowResponses, ClassDegraded, false, nil},
	{Lagging, ClassWaiting, true, nil},
	{NoLeader, ClassShard, true, nil},
	{NoLease, ClassShard, true, nil},
	{NoCommitQuorum, ClassShard, false, nil},
	{SlotsDisabled, ClassShard, false, nil},
	{MemoryLimit, ClassShard, false, []Kind{MemoryNearLimit}},
	{MemoryNearLimit, ClassShard, false, nil},
	{ConfigurationDown, ClassShard, false, nil},
	{ConfigurationNode, ClassDegraded, false, nil},
}

func (k Kind) getRank() int {
	return slices.IndexFunc(definitions, func(entry definition) bool { return entry.kind == k })
}

// GetClass returns the class of k, which must be one of the constants.
func (k Kind) GetClass() Class { return definitions[k.getRank()].class }

// IsUnready reports whether a quorum cannot rely on a node with this problem.
func (k Kind) IsUnready() bool { return definitions[k.getRank()].isUnready }

// FormatWords returns the name for a human reader.
func (k Kind) FormatWords() string { return strings.ReplaceAll(string(k), "_", " ") }

// Problem is one finding about a node, or about a whole machine if Node is raft.None.
type Problem struct {
	Kind Kind `json:"kind"`
	// Machine is the one at fault. It is empty for ClassShard.
	Machine     string      `json:"machine,omitempty"`
	Node        raft.NodeID `json:"node,omitempty"`
	Description string      `json:"description"`
}

func (p Problem) String() string {
	if p.Machine == "" {
		return p.Description
	}
	return p.Machine + ": " + p.Description
}

// Problems is a list of findings.
type Problems []Problem

// AddProblem appends a problem of node. The first verb of format receives node.
func (p *Problems) AddProblem(kind Kind, node raft.NodeID, format string, values ...any) {
	*p = append(*p, Problem{Kind: kind, Node: node, Description: fmt.Sprintf(format, append([]any{node}, values...)...)})
}

// AssignMachines sets Machine from the machine of each node.
func (p Problems) AssignMachines(findMachine func(raft.NodeID) string) {
	for index, problem := range p {
		if problem.Kind.GetClass() != ClassShard {
			p[index].Machine = findMachine(problem.Node)
		}
	}
}

// SelectCauses orders the problems of nodes by importance, and omits those that repeat or follow from another.
func (p Problems) SelectCauses() (causes Problems) {
	for _, problem := range slices.SortedStableFunc(slices.Values(p), compareProblems) {
		if !slices.ContainsFunc(causes, func(cause Problem) bool {
			return cause.Node == problem.Node && (cause.Kind == problem.Kind || slices.Contains(definitions[cause.Kind.getRank()].explained, problem.Kind))
		}) {
			causes = append(causes, problem)
		}
	}
	return causes
}

func compareProblems(a, b Problem) int {
	return cmp.Or(a.Kind.getRank()-b.Kind.getRank(), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Node, b.Node))
}

// SelectProblems returns the problems that isSelected accepts.
func (p Problems) SelectProblems(isSelected func(Problem) bool) Problems {
	return slices.DeleteFunc(slices.Clone(p), func(problem Problem) bool { return !isSelected(problem) })
}

// SelectNode returns the problems of node.
func (p Problems) SelectNode(node raft.NodeID) Problems {
	return p.SelectProblems(func(problem Problem) bool { return problem.Node == node })
}

// FindUnready returns the first kind that makes a node not ready, or an empty string.
func (p Problems) FindUnready() Kind {
	for _, problem := range p {
		if problem.Kind.IsUnready() {
			return problem.Kind
		}
	}
	return ""
}

// GroupByMachine returns one list for each kind and machine, ordered by importance.
func (p Problems) GroupByMachine() (groups []Problems) {
	for _, problem := range slices.SortedStableFunc(slices.Values(p), compareProblems) {
		if last := len(groups) - 1; last >= 0 && groups[last][0].Kind == problem.Kind && groups[last][0].Machine == problem.Machine {
			groups[last] = append(groups[last], problem)
		} else {
			groups = append(groups, Problems{problem})
		}
	}
	return groups
}
