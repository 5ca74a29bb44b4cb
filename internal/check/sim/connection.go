package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

var errHeld = errors.New("the client disconnected because the node held its request")

// result is one evaluation of a request. The session may discard that of a read.
type result struct {
	request request
	values  modelState
	outcome outcome
}

// connection is a client's connection to a process. It implements session.Connection, without limits on
// output, and checks that requests execute and are answered in the order in which they were sent.
type connection struct {
	cluster *cluster
	process *process
	number  int
	session session.Session
	// output holds errors, and indexes into results.
	output     []byte
	results    []result
	unanswered []request
	// version is the lowest at which the last successful request can have executed.
	version               version
	isScheduled, isPolled bool
	hasRefusedWrite       bool
	// needsLeader makes the client disconnect if the node loses its leadership and holds the request.
	needsLeader bool
}

func (p *process) openConnection() *connection {
	p.connectionCount++
	k := &connection{cluster: p.node.cluster, process: p, number: p.connectionCount}
	k.session.Init(&p.group, k, &k.output)
	return k
}

func (k *connection) String() string { return fmt.Sprintf("%v/%d", k.process.node, k.number) }

// receiveSingleRequest runs r on a connection of its own. The client disconnects if the node neither answers
// r nor passes it to the replica, so the outcome describes the node at this instant.
func (p *process) receiveSingleRequest(r request) {
	k, waiterCount := p.openConnection(), p.countWaiters()
	singleRead, isRead := r.(*read)
	k.needsLeader = !isRead || !singleRead.acceptsAnyNode
	if k.receiveRequests(r); p.countWaiters() == waiterCount {
		k.failRequests(errHeld)
	}
}

// receiveRequests handles one input on the event loop.
func (k *connection) receiveRequests(requests ...request) {
	if p := k.process; !slices.Contains(p.connections, k) {
		p.connections = append(p.connections, k)
	}
	k.unanswered = append(k.unanswered, requests...)
	for _, r := range requests {
		r.queueOn(k)
	}
	k.session.FinishInput(len(requests), 0, false)
	k.session.RunQueue()
	k.checkReplies()
}

// checkReplies consumes the output. The model must be up to date, so it does not run inside the replica's Process.
func (k *connection) checkReplies() {
	for len(k.output) > 0 {
		reply, size, err := resp.ParseReply(k.output)
		if err != nil || size == 0 || len(k.unanswered) == 0 {
			k.cluster.reportViolation(CheckConnectionOrder, "%v has the output %q for %d requests", k, k.output, len(k.unanswered))
		}
		oldest := k.unanswered[0]
		k.output, k.unanswered = k.output[size:], k.unanswered[1:]
		switch {
		case reply.Kind != resp.KindInteger:
			oldest.checkReply(k, result{}, parseError(reply.Bytes))
		case k.results[reply.Integer].request != oldest:
			k.cluster.reportViolation(CheckConnectionOrder, "%v answers a request other than the oldest", k)
		default:
			oldest.checkReply(k, k.results[reply.Integer], nil)
		}
	}
}

func parseError(text []byte) error {
	if bytes.HasPrefix(text, []byte("UNCERTAIN")) {
		return replica.ErrUncertain
	}
	return errors.New(string(text))
}

func (k *connection) appendResult(output []byte, evaluated result) []byte {
	k.results = append(k.results, evaluated)
	return resp.AppendInteger(output, int64(len(k.results)-1))
}

// failRequests closes the connection, and ends its unanswered requests with err.
func (k *connection) failRequests(err error) {
	k.session.Close()
	unanswered := k.unanswered
	k.output, k.unanswered = nil, nil
	for _, r := range unanswered {
		r.checkReply(k, result{}, err)
	}
}

// checkWriteOrder verifies that an acknowledged write executed after the requests before it, and that
// the client's retry of a refused write cannot execute after it.
func (k *connection) checkWriteOrder(attempt *writeAttempt) {
	if k.hasRefusedWrite {
		k.cluster.reportViolation(CheckConnectionOrder, "%v executes %v, which was pipelined behind a refused write", k, attempt.write)
	}
	if attempt.write.lastVersion <= k.version {
		k.cluster.reportViolation(CheckConnectionOrder, "%v executes %v at version %d, but an earlier request at version %d", k, attempt.write, attempt.write.lastVersion, k.version)
	}
	k.version = max(k.version, attempt.write.firstVersion)
}

// recordRefusal notes a refused write, after which the connection must execute no other.
func (k *connection) recordRefusal() {
	if k.hasRefusedWrite {
		k.cluster.countPath(pathWriteBehindRefusal)
	}
	k.hasRefusedWrite = true
}

// GetInputDelay is not 0, because a real clock advances between the arrival of a request and its reply.
func (*connection) GetInputDelay() (delay, stallDuration time.Duration) { return time.Nanosecond, 0 }

func (k *connection) CountUnsent() int       { return len(k.output) }
func (*connection) GetUnsentLimit() int      { return math.MaxInt32 }
func (*connection) IsOutputFull() bool       { return false }
func (*connection) GetQuota() int            { return math.MaxInt }
func (*connection) SpendQuota(int)           {}
func (*connection) EndQuota()                {}
func (*connection) DeferBulkRead(int) bool   { return false }
func (*connection) HasFullQuota() bool       { return true }
func (*connection) SuspendIfOverQuota() bool { return false }
func (k *connection) ScheduleAdvance()       { k.isScheduled = true }
func (k *connection) SchedulePoll()          { k.isPolled = true }
func (k *connection) FinishCallback()        { k.isScheduled = k.isScheduled || !k.session.IsEmpty() }
