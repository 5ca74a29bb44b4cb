package node

import (
	"cmp"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// historyGuard suspends the replica while its machine or the other shards contradict the history of its directory.
type historyGuard struct {
	node    *node
	machine *machineRecord
	witness *shardWitness

	// own and hasLeader are as of the last processChanges. own is unknown while the node is empty.
	own       shardHistory
	hasLeader bool
	// isInitConfirmed is true once this shard is known to have a current leader of the directory's init. That takes a
	// majority whose machines do not contradict it, which outweighs a record of another init on this machine.
	isInitConfirmed bool
	leadership      leadershipTimer
	// isRecorded is true once this process has written the machine record, one of whose files may have been missing.
	isRecorded bool
}

// leadershipTimer measures for how long the heartbeats of one term have kept arriving.
type leadershipTimer struct {
	term              raft.Term
	lastHeartbeatTime time.Time
	duration          time.Duration
	// reconnectTime is when duration first exceeded two election timeouts, or zero.
	reconnectTime time.Time
}

// recordAppend returns that duration. An append adds at most heartbeatInterval, because one
// that a pause or the network has delayed does not show that its sender led meanwhile. An append with entries adds
// nothing, because a leader without a majority can send any number of them.
func (t *leadershipTimer) recordAppend(message *raft.Message, now time.Time, heartbeatInterval time.Duration) time.Duration {
	if message.Term != t.term {
		*t = leadershipTimer{term: message.Term, lastHeartbeatTime: now}
	}
	if len(message.Entries) == 0 {
		t.duration += min(now.Sub(t.lastHeartbeatTime), heartbeatInterval)
		t.lastHeartbeatTime = now
	}
	return t.duration
}

// checkLeadership reports whether the sender of message has led for longer than it could without a majority. Its timing may
// differ from this node's, so a backlog of heartbeats can reach any duration. A new connection has no backlog, so
// the caller must reconnect if needsReconnect is true. connectionTime is when the connection of message was established.
func (t *leadershipTimer) checkLeadership(message *raft.Message, now, connectionTime time.Time, timing raft.Timing) (isConfirmed, needsReconnect bool) {
	if t.recordAppend(message, now, timing.HeartbeatInterval) <= 2*max(timing.ElectionTimeout, message.Duration) {
		return false, false
	}
	if t.reconnectTime.IsZero() {
		t.reconnectTime = now
		return false, true
	}
	return connectionTime.After(t.reconnectTime), false
}

func newHistoryGuard(n *node) *historyGuard {
	g := &historyGuard{node: n, machine: n.openMachineRecord()}
	g.own, g.hasLeader = g.readReplicaState()
	g.witness = n.openShardWitness(g.own)
	if g.machine.checkHistory(g.own) != nil {
		// Options.HistoryFile may have returned with the directory, and would then admit it after a reboot.
		g.machine.storeHistory(g.machine.history)
	}
	return g
}

func (g *historyGuard) readReplicaState() (own shardHistory, hasLeader bool) {
	history, route := g.node.replica.GetHistory(), g.node.replica.GetRoute()
	return shardHistory{route.Term > 0, history.Origin, history.InitRecordHash, route.Term.GetEpoch()}, route.Leader != raft.None
}

// processChanges runs in every iteration of the loop.
func (g *historyGuard) processChanges() {
	own, hasLeader := g.readReplicaState()
	if own == g.own && hasLeader == g.hasLeader {
		return
	}
	if hasLeader && (!g.isRecorded || own != g.machine.history) {
		g.isRecorded = true
		g.machine.storeHistory(own)
	} else if !g.own.isKnown {
		// The operator has emptied the node, and begins another history.
		g.resetMachineRecord()
	}
	g.own, g.hasLeader = own, hasLeader
	g.updateSuspension()
	g.witness.sendReports()
}

// handleAppend confirms the directory's init once its leader has led for longer than it could without a majority.
// Leader hints would not suffice, because a process of an earlier cluster that was never stopped still has them.
func (g *historyGuard) handleAppend(message *raft.Message) {
	leader := shardHistory{isKnown: true, origin: message.History.Origin, initRecordHash: message.History.InitRecordHash}
	if g.isInitConfirmed || !g.machine.history.hasOtherInit(leader) || g.own.hasOtherInit(leader) {
		return
	}
	n, sender := g.node, message.From
	isConfirmed, needsReconnect := g.leadership.checkLeadership(message, time.Now(), n.network.connectionTimes[sender], n.options.Cluster.Timing)
	if needsReconnect {
		// message refers to the input buffer of the connection.
		n.loop.Post(func() { n.network.transport.ReconnectPeer(sender) })
	}
	if isConfirmed {
		g.isInitConfirmed = true
		g.updateSuspension()
	}
}

// handleFence discards a record that contradicts the directory which a restore or recover has chosen.
func (g *historyGuard) handleFence() {
	if own, _ := g.readReplicaState(); g.machine.checkHistory(own) != nil {
		g.resetMachineRecord()
	}
	g.updateSuspension()
}

func (g *historyGuard) resetMachineRecord() {
	if g.machine.history.isKnown {
		g.machine.storeHistory(shardHistory{})
	}
}

// getLeaderEpoch returns the newest epoch of this shard in the evidence against the directory. The next epoch must exceed it.
func (g *historyGuard) getLeaderEpoch() (epoch raft.Epoch) {
	if !g.own.isKnown || g.machine.checkHistory(g.own) != nil {
		epoch = g.machine.history.epoch
	}
	for _, report := range g.witness.reported {
		epoch = max(epoch, report.history.epoch)
	}
	return epoch
}

func (g *historyGuard) updateSuspension() {
	own, _ := g.readReplicaState()
	if !own.isKnown {
		return
	}
	n := g.node
	self, quorum := newPeerOrigin(n.self, n.replica.GetHistory()), raft.ComputeQuorum(n.members.getLayout().CountVoters())
	cause := n.network.peerOrigins.checkOrigin(self, quorum)
	if own.origin == 0 {
		cause = cmp.Or(cause, g.witness.checkHistory(own, self, quorum))
	}
	if !g.isInitConfirmed || !g.machine.history.hasOtherInit(own) {
		cause = cmp.Or(cause, g.machine.checkHistory(own))
	}
	n.replica.SetForeignOrigin(cause)
}
