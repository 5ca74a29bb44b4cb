package server

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// leaderWaitTimeout is below routing.ReadTimeout, after which a client opens a second connection.
const leaderWaitTimeout = 700 * time.Millisecond

// leaderWait is an unanswered CLUSTER WAITLEADER. That command needs no message between nodes, and reports
// an election at once, so a client that searches for a leader need not poll (journal/probe-budget.md).
// The connection accepts no further request until it is answered.
type leaderWait struct {
	// suspected is the node that the client has named, or raft.None. It counts as a leader only after term.
	suspected raft.NodeID
	term      raft.Term
	deadline  time.Time
}

func runWaitLeader(c *connection, arguments [][]byte) error {
	n := c.node
	if n == nil {
		return errors.New("CLUSTER WAITLEADER needs a connection to a node")
	}
	s := n.server
	n.leaderWait = &leaderWait{term: s.replica.GetRoute().Term, deadline: time.Now().Add(leaderWaitTimeout)}
	for _, member := range s.directory.shards[s.self.shard] {
		if member.getDialAddress() == string(arguments[2]) {
			n.leaderWait.suspected = member.id
		}
	}
	n.pollLeaderWait()
	return nil
}

func (e *endpoint) getDialAddress() string {
	return net.JoinHostPort(e.host, strconv.Itoa(e.clientPort))
}

func (n *nodeSession) pollLeaderWait() {
	s, wait := n.server, n.leaderWait
	route := s.replica.GetRoute()
	// While the leader is silent, findOtherLeader names a substitute, which takes no writes.
	other := s.findOtherLeader(route)
	isOtherLeading := other != nil && (!route.IsLeaderSilent || other.id == route.ReportedLeader || s.sessions.IsRemoved())
	switch {
	case route.Leader == s.self.id && !s.sessions.IsRemoved():
		s.reply = resp.AppendSimpleString(s.reply[:0], "OK")
	case isOtherLeading && (other.id != wait.suspected || route.Term != wait.term):
		s.reply = resp.AppendBulk(s.reply[:0], other.getDialAddress())
	case time.Now().Before(wait.deadline):
		n.connection.SchedulePoll()
		return
	case route.IsIsolated || route.IsCutOff || s.sessions.IsRemoved():
		s.reply = resp.AppendError(s.reply[:0], fmt.Sprintf("CLUSTERDOWN node %d is cut off from shard %d: ask another member", s.self.id, s.self.shard))
	default:
		s.reply = resp.AppendError(s.reply[:0], fmt.Sprintf("TRYAGAIN shard %d had no other leader within %v", s.self.shard, leaderWaitTimeout))
	}
	n.leaderWait = nil
	n.AddReply(s.reply)
}

// RunQueue implements Session.
func (n *nodeSession) RunQueue() {
	if n.leaderWait != nil {
		n.pollLeaderWait()
	}
	n.Session.RunQueue()
}

// IsEmpty implements Session.
func (n *nodeSession) IsEmpty() bool { return n.leaderWait == nil && n.Session.IsEmpty() }

// IsFull implements Session.
func (n *nodeSession) IsFull() bool { return n.leaderWait != nil || n.Session.IsFull() }
