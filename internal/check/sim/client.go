package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// clients holds the requests' shared state. Clients reach every node without delay, so each
// request spans the shortest possible interval, which is the strictest for linearizability.
type clients struct {
	// replies are checked after the iteration that produced them, when the model is up to date.
	replies []func()
}

func (c *clients) checkReplies() {
	for _, check := range c.replies {
		check()
	}
	c.replies = c.replies[:0]
}

// write is one command, with all attempts to execute it.
type write struct {
	command                                    kv.Command
	encoded                                    []byte
	attemptCount, refusalCount, executionCount int
	// sendTime is the true time of the first attempt.
	sendTime time.Duration
	// These are set once the command is in the committed log.
	firstVersion, lastVersion version
	expected                  outcome
}

func (w *write) String() string {
	return fmt.Sprintf("write(op=%d key=%s value=%.12q amount=%d id=%s)", w.command.Op, w.command.Keys[0], w.command.Values, w.command.Amount, w.command.RequestID)
}

// registerWrite returns the same write for equal commands, which must therefore be retries.
func (c *cluster) registerWrite(command kv.Command) *write {
	encoded := kv.AppendCommand(nil, &command)
	if c.writes[string(encoded)] == nil {
		c.writes[string(encoded)] = &write{command: command, encoded: encoded, sendTime: c.now}
	}
	return c.writes[string(encoded)]
}

// writeAttempt implements replica.WriteWaiter.
type writeAttempt struct {
	write *write
	node  *node
	// isFollowedByRead queues a read behind the write, as on one pipelined connection.
	isFollowedByRead bool
	onReply          func(outcome, error)
	startVersion     version
	// precedingSize is the size of the unanswered writes of the same client.
	precedingSize int
}

// sendWrite loses the attempt, without a reply, if its process ends before it is read.
func (c *cluster) sendWrite(attempt *writeAttempt) {
	attempt.node.postTask(func() { c.proposeWrite(attempt) })
}

// proposeWrite runs on the node's event loop.
func (c *cluster) proposeWrite(attempt *writeAttempt) (isAdmitted bool) {
	p := attempt.node.process
	attempt.write.attemptCount++
	attempt.startVersion = c.getLastVersion()
	if err := p.replica.ProposePipelinedCommand(attempt.write.encoded, attempt.precedingSize, attempt); err != nil {
		c.finishWrite(attempt, outcome{}, err)
		return false
	}
	p.pendingWrites = append(p.pendingWrites, attempt)
	return true
}

func (a *writeAttempt) CompleteWrite(result *kv.Result, err error) {
	c, p := a.node.cluster, a.node.process
	if slices.Index(p.pendingWrites, a) != 0 {
		c.reportViolation(CheckLinearizability, "%v completes %v twice or out of order", a.node, a.write)
	}
	p.pendingWrites = p.pendingWrites[1:]
	var actual outcome
	if err == nil {
		actual = outcome{kind: result.Kind, integer: result.Integer, isApproved: result.IsApproved}
	} else if !errors.Is(err, replica.ErrUncertain) {
		c.countPath(pathAcceptedWriteRefused)
	}
	c.replies = append(c.replies, func() { c.finishWrite(a, actual, err) })
	if a.isFollowedByRead {
		(&read{node: a.node}).fetchValues()
	}
}

func (c *cluster) finishWrite(attempt *writeAttempt, actual outcome, err error) {
	c.writeTrace("%v %v: %+v, error %v", attempt.node, attempt.write, actual, err)
	switch {
	case err == nil:
		c.countPath(pathWriteAcknowledged)
		c.checkWrite(attempt, actual)
	case errors.Is(err, replica.ErrUncertain):
		c.countPath(pathWriteUncertain)
	default:
		attempt.write.refusalCount++
		c.checkExecutionCount(attempt.write)
	}
	if attempt.onReply != nil {
		attempt.onReply(actual, err)
	}
}

// read returns all of modelKeys at once. It implements replica.ReadWaiter.
type read struct {
	node *node
	// pause stops the process between fetching the values and checking the lease.
	pause time.Duration
	// onReply may be nil.
	onReply      func(modelState, error)
	startVersion version
}

func (c *cluster) sendRead(request *read) { request.node.postTask(request.fetchValues) }

// fetchValues and confirmValues make the calls that the server makes for a read.
func (r *read) fetchValues() {
	c, p := r.node.cluster, r.node.process
	r.startVersion = c.observedVersion
	values := readModelKeys(p.replica.GetState())
	if r.pause == 0 {
		r.confirmValues(values)
		return
	}
	wasServing := r.node.isServing()
	r.node.pauseFor(r.pause)
	p.inbox = slices.Insert(p.inbox, 0, input{run: func() {
		if wasServing && !r.node.isServing() {
			c.countPath(pathLeaseEndedDuringRead)
		}
		r.confirmValues(values)
	}})
}

func (r *read) confirmValues(values modelState) {
	c, p := r.node.cluster, r.node.process
	if p.replica.CheckLease() {
		c.countPath(pathReadByLease)
		r.queueReply(values, nil)
	} else if err := p.replica.WaitForRead(r); err != nil {
		r.queueReply(modelState{}, err)
	} else {
		p.pendingReadCount++
	}
}

func (r *read) CompleteRead(err error) {
	c, p := r.node.cluster, r.node.process
	p.pendingReadCount--
	switch {
	case err == nil && c.settings.IsQuorumRead:
		c.countPath(pathReadByQuorum)
	case err == nil:
		c.countPath(pathReadAfterRenewal)
	case errors.Is(err, replica.ErrNoLease):
		c.countPath(pathReadTimedOut)
	default:
		c.countPath(pathWaitingReadRedirected)
	}
	r.queueReply(readModelKeys(p.replica.GetState()), err)
}

func (r *read) queueReply(values modelState, err error) {
	c := r.node.cluster
	c.replies = append(c.replies, func() {
		c.writeTrace("%v read: %q, error %v", r.node, values, err)
		if err == nil {
			c.observedVersion = max(c.observedVersion, c.checkRead(r.node, r.startVersion, values))
		}
		if r.onReply != nil {
			r.onReply(values, err)
		}
	})
}
