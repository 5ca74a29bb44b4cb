package node

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// historyTracker stores the node's history, and suspends the replica while package identity finds evidence against it.
type historyTracker struct {
	node           *node
	machine        *machineRecord
	shardHistories *shardHistories
	evidence       identity.PeerEvidence

	// own and hasLeader are as of the last processChanges. own is unknown while the node is empty.
	own       identity.Node
	hasLeader bool
	// isRecorded is true once this process has written the machine record, one of whose files may have been missing.
	isRecorded bool
}

func newHistoryTracker(n *node) *historyTracker {
	t := &historyTracker{node: n, machine: n.openMachineRecord(), evidence: identity.NewPeerEvidence()}
	t.own, _ = n.replica.DescribeIdentity()
	t.shardHistories = n.openShardHistories(t.own.History)
	if t.machine.checkHistory(t.own.History) != nil {
		// Options.HistoryFile may have returned with the directory, and would then admit it after a reboot.
		t.machine.storeHistory(t.machine.history)
	}
	return t
}

// processChanges runs in every iteration of the loop.
func (t *historyTracker) processChanges() {
	own, hasLeader := t.node.replica.DescribeIdentity()
	if own == t.own && hasLeader == t.hasLeader {
		return
	}
	if hasLeader && (!t.isRecorded || own.History != t.machine.history) {
		t.isRecorded = true
		t.machine.storeHistory(own.History)
	} else if !t.own.IsKnown && own.History != t.own.History {
		// The operator has emptied the node, and begins another history.
		t.resetMachineRecord()
	}
	if own.IsKnown && (hasLeader || own.IsRemoved) {
		t.node.identity.recordNode(own)
	}
	t.own, t.hasLeader = own, hasLeader
	t.updateSuspension()
	t.shardHistories.sendReports()
}

// handleFence discards a record that contradicts the directory which a restore or recover has chosen.
func (t *historyTracker) handleFence() {
	if own, _ := t.node.replica.DescribeIdentity(); t.machine.checkHistory(own.History) != nil {
		t.resetMachineRecord()
	}
	t.updateSuspension()
}

func (t *historyTracker) resetMachineRecord() {
	if t.machine.history.IsKnown {
		t.machine.storeHistory(identity.History{})
	}
}

// getLeaderEpoch returns the newest epoch of this shard in the evidence against the directory. The next epoch must exceed it.
func (t *historyTracker) getLeaderEpoch() (epoch raft.Epoch) {
	for _, recorded := range []identity.History{t.machine.history, t.node.identity.getMachine().GetHistory(t.node.self.ID)} {
		if !t.own.IsKnown || recorded.ContradictsHistory(t.own.History) {
			epoch = max(epoch, recorded.Epoch)
		}
	}
	for _, report := range t.evidence.Reports {
		epoch = max(epoch, report.Epoch)
	}
	return epoch
}

func (t *historyTracker) updateSuspension() {
	n := t.node
	own, _ := n.replica.DescribeIdentity()
	if !own.IsKnown {
		return
	}
	self, quorum := identity.NewPeer(n.self.Shard, n.self.Machine, n.replica.GetHistory()), raft.ComputeQuorum(n.members.getLayout().CountVoters())
	n.replica.SetForeignOrigin(cmp.Or(
		n.identity.getMachine().CheckHistory(n.self.ID, own.History), t.evidence.CheckHistory(own.History, self, quorum), t.machine.checkHistory(own.History)))
}
