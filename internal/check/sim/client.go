package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// request is a read or a write attempt. Clients reach every node without delay, so each request spans
// the shortest possible interval, which is the strictest for linearizability.
type request interface {
	// queueOn adds the request to the session of k.
	queueOn(k *connection)
	// checkReply runs in the order of the connection. actual is valid if err is nil.
	checkReply(k *connection, actual result, err error)
}

// write is one command, with all attempts to execute it.
type write struct {
	command                                    kv.Command
	encoded                                    []byte
	attemptCount, refusalCount, executionCount int
	// transaction is set for kv.OpTransaction.
	transaction *transaction
	// program is set for kv.OpEffects.
	program *program
	// payment, unless nil, is the command for package ledger, whose replies are in executions.
	payment    *ledger.Command
	executions []execution
	// sendTime is the true time of the first attempt.
	sendTime time.Duration
	// These are set once the command is in the committed log.
	firstVersion, lastVersion version
	expected                  outcome
}

func (w *write) String() string {
	if w.payment != nil {
		return w.payment.String()
	}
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

// writeAttempt is one request to execute a write.
type writeAttempt struct {
	write *write
	// node is the target of sendWrite.
	node *node
	// onReply may be nil.
	onReply      func(outcome, error)
	startVersion version
}

// sendWrite loses the attempt, without a reply, if its process ends before it is read.
func (c *cluster) sendWrite(attempt *writeAttempt) {
	attempt.node.postTask(func() { attempt.node.process.receiveSingleRequest(attempt) })
}

func (a *writeAttempt) queueOn(k *connection) {
	a.write.attemptCount++
	a.startVersion = k.cluster.getLastVersion()
	command := &session.Command{AppendResult: func(output []byte, _ resp.Version, applied *kv.Result) []byte {
		actual := outcome{kind: applied.Kind, integer: applied.Integer, isApproved: applied.IsApproved}
		if a.write.payment != nil {
			actual.reply = convertResult(applied)
		}
		return k.appendResult(output, result{request: a, outcome: actual})
	}}
	var err error
	if a.write.transaction != nil {
		err = a.write.transaction.queueOn(k, a)
	} else if a.write.program != nil {
		err = a.write.program.queueOn(k, a)
	} else {
		err = k.session.QueueWrite(command, resp.Version2, 0, &a.write.command)
	}
	if err != nil {
		k.cluster.reportViolation(CheckProcessFailure, "%v is invalid: %v", a.write, err)
	}
}

func (a *writeAttempt) checkReply(k *connection, actual result, err error) {
	c := k.cluster
	c.writeTrace("%v %v: %+v, error %v", k, a.write, actual.outcome, err)
	switch {
	case err == nil:
		c.countPath(pathWriteAcknowledged)
		c.checkWrite(a, actual.outcome)
		k.checkWriteOrder(a)
	case errors.Is(err, replica.ErrUncertain):
		c.countPath(pathWriteUncertain)
	default:
		a.write.refusalCount++
		c.checkExecutionCount(a.write)
		// ErrFeatureVersion is not retryable, so no order is promised.
		if kv.GetRequiredVersion(a.write.encoded) <= raft.PreviousReleaseFeatureVersion || !strings.Contains(err.Error(), replica.ErrFeatureVersion.Error()) {
			k.recordRefusal()
		} else if a.write.payment != nil {
			c.countPath(pathPaymentNeedsUpgrade)
		}
	}
	if a.onReply != nil {
		a.onReply(actual.outcome, err)
	}
}

// read returns all of modelKeys at once.
type read struct {
	// node is the target of sendRead.
	node *node
	// pause stops the process between fetching the values and checking the lease.
	pause time.Duration
	// acceptsAnyNode lets a follower answer.
	acceptsAnyNode bool
	// dependsOnWholeState makes the session treat the read like SCAN.
	dependsOnWholeState bool
	// beginsWhenSent keeps startVersion, because the client checked its lease then and the node may be paused.
	beginsWhenSent bool
	// inspectState, unless nil, runs at each evaluation.
	inspectState func(*kv.State)
	// onReply may be nil.
	onReply      func(modelState, error)
	startVersion version
}

func (c *cluster) sendRead(r *read) {
	r.node.postTask(func() {
		p := r.node.process
		p.runWithLeaseCheckPause(r.pause, func() { p.receiveSingleRequest(r) })
	})
}

func (r *read) queueOn(k *connection) {
	if !r.beginsWhenSent {
		r.startVersion = k.cluster.observedVersion
	}
	command := &session.Command{AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		if r.inspectState != nil {
			r.inspectState(state)
		}
		return k.appendResult(output, result{request: r, values: readModelKeys(state)})
	}}
	var keys [][]byte
	if command.ReadsOnlyValues = !r.dependsOnWholeState; command.ReadsOnlyValues {
		for _, key := range modelKeys {
			keys = append(keys, []byte(key))
		}
	}
	k.session.SetFollowerReads(r.acceptsAnyNode)
	k.session.QueueRead(command, resp.Version2, 0, keys)
}

func (r *read) checkReply(k *connection, actual result, err error) {
	c := k.cluster
	c.writeTrace("%v read: %q, error %v", k, actual.values, err)
	if err == nil {
		k.version = c.checkRead(k.process.node, max(r.startVersion, k.version), actual.values)
		c.observedVersion = max(c.observedVersion, k.version)
	}
	if r.onReply != nil {
		r.onReply(actual.values, err)
	}
}

func (p *process) hasPendingModelKey() bool {
	return slices.ContainsFunc(modelKeys[:], func(key string) bool { return p.replica.IsKeyPending([]byte(key)) })
}
