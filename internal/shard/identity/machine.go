package identity

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// ErrUnlistedDirectory is the cause of recovery of a directory that the node has replaced since, or has never used on this machine.
var ErrUnlistedDirectory = errors.New("the machine's identity file does not list this directory")

// Machine is the content of a machine's identity file. The zero value accepts everything.
type Machine struct {
	// Incarnation is that of the nodes that Nodes lacks.
	Incarnation raft.HistoryID `json:"incarnation"`
	// IsComplete is true if the machine was empty when it took Incarnation. Otherwise
	// the file was written after an upgrade or a reset, and may lack nodes with data.
	IsComplete bool                 `json:"is_complete"`
	Nodes      map[raft.NodeID]Node `json:"nodes"`
}

// Node describes the directory on which a node last had a leader. Its incarnation differs
// from the machine's only if release 0.2.0 has restored its shard separately.
type Node struct {
	History
	// DirectoryID is zero until a directory of the node has been entitled to vote.
	DirectoryID storage.DirectoryID `json:"directory_id,omitzero"`
	// IsRemoved proves that a cluster file which lists the node is outdated.
	IsRemoved bool `json:"is_removed,omitzero"`
}

// IsBound reports whether the machine belongs to an incarnation.
func (m Machine) IsBound() bool { return len(m.Nodes) > 0 }

// GetHistory returns the history that the directory of the node id must continue.
func (m Machine) GetHistory(id raft.NodeID) History {
	node, isListed := m.Nodes[id]
	if !isListed {
		return History{IsKnown: m.IsComplete, Incarnation: m.Incarnation}
	}
	node.IsKnown = true
	return node.History
}

// CheckHistory returns raft.ErrForeignHistory if the node id must not use a directory with the history actual.
func (m Machine) CheckHistory(id raft.NodeID, actual History) error {
	switch expected := m.GetHistory(id); {
	case defect.ForeignDirectoryVotes || !expected.ContradictsHistory(actual):
		return nil
	case expected.HasOtherIncarnation(actual):
		return describeMismatch("this directory", actual.Incarnation, expected.Incarnation)
	default:
		return raft.DescribeLaterLeaderEpoch(expected.Epoch, actual.Epoch)
	}
}

// CheckDirectory returns ErrUnlistedDirectory if the node id must recover before it votes with a directory that passes CheckHistory.
func (m Machine) CheckDirectory(id raft.NodeID, directoryID storage.DirectoryID, state raft.HardState) error {
	expected, actual := m.GetHistory(id), NewHistory(state.History, state.Term)
	isComparable := expected.IsKnown && actual.IsKnown && !expected.HasOtherIncarnation(actual) && expected.Epoch == actual.Epoch
	if isComparable && !state.IsRecovering && directoryID != m.Nodes[id].DirectoryID && !defect.UnlistedDirectoryVotes {
		return ErrUnlistedDirectory
	}
	return nil
}

// CheckJoin returns raft.ErrForeignHistory unless the empty node id may follow a leader or a fence of the incarnation offered.
// assigned is the one that a running init or restore has given the node, and configured is that of its cluster file. Both may be 0.
func (m Machine) CheckJoin(id raft.NodeID, offered, assigned, configured raft.HistoryID) error {
	expected := cmp.Or(m.GetHistory(id).Incarnation, configured, offered)
	if offered == expected || offered == assigned && assigned != 0 || defect.ForeignLeaderJoined {
		return nil
	}
	return describeMismatch("the sender", offered, expected)
}

// CheckInit returns raft.ErrForeignHistory unless an init may create the incarnation offered on this machine, or resume it.
func (m Machine) CheckInit(offered raft.HistoryID) error {
	if m.IsBound() && offered != m.Incarnation {
		return describeMismatch("this init", offered, m.Incarnation)
	}
	return nil
}

func describeMismatch(subject string, actual, expected raft.HistoryID) error {
	return fmt.Errorf("%w: on this machine, the cluster has incarnation %v, but %s has %v from another init or restore: "+
		"use the current directories and cluster file, or give up the machine's incarnation with leasekv machine reset", raft.ErrForeignHistory, expected, subject, actual)
}

// BeginIncarnation returns the machine after an init or a fence has given the empty node id incarnation.
func (m Machine) BeginIncarnation(id raft.NodeID, incarnation raft.HistoryID, directoryID storage.DirectoryID, isNew bool) Machine {
	if isNew && (!m.IsBound() || incarnation != m.Incarnation) {
		m = Machine{IsComplete: true}
	}
	return m.RecordNode(id, Node{History: History{Incarnation: incarnation, Epoch: m.Nodes[id].Epoch}, DirectoryID: directoryID})
}

// RecordNode returns the machine after the node id has had a leader, or was fenced. A zero node.DirectoryID keeps the listed one.
func (m Machine) RecordNode(id raft.NodeID, node Node) Machine {
	node.IsKnown, node.DirectoryID = false, cmp.Or(node.DirectoryID, m.Nodes[id].DirectoryID)
	nodes := map[raft.NodeID]Node{}
	maps.Copy(nodes, m.Nodes)
	nodes[id] = node
	m.Incarnation, m.Nodes = cmp.Or(m.Incarnation, node.Incarnation), nodes
	return m
}
