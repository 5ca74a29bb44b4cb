package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

const (
	pathWatchHeld       Path = "transaction/watch-held"
	pathWatchKeyWritten Path = "transaction/watched-key-written"
	pathWatchKeyExpired Path = "transaction/watched-key-expired"
	pathWatchTermEnded  Path = "transaction/watch-of-earlier-term"
	pathWatchEpochEnded Path = "transaction/watch-of-earlier-epoch"
)

var transactionPaths = []Path{pathWatchHeld, pathWatchKeyWritten, pathWatchKeyExpired, pathWatchTermEnded, pathWatchEpochEnded}

const (
	// transactionProbability is the share of the runs whose clients send transactions.
	transactionProbability = 0.25
	// Only transactions write the watched keys, and always with one value, so that comparing values finds no write.
	watchedKeyCount = 4
)

// watch is a revision, with the committed entry at which a node returned it.
type watch struct {
	kv.Watch
	entry committedEntry
	// ttl is that of the key at the entry, or kv.NoTTL.
	ttl time.Duration
}

// transaction reads all of modelKeys before and after each of its steps.
type transaction struct {
	// watch may be nil.
	watch *watch
	steps []kv.Command
}

// transactionChecker is the model of the watched keys.
type transactionChecker struct {
	watches []*watch
	// writeVersions is indexed by the key, and holds the last transaction that wrote it.
	writeVersions map[string]version
}

// scheduleTransactions spreads count watches over span. Each is followed by a transaction.
func (w *workload) scheduleTransactions(count int, span time.Duration) {
	const stream = 32
	if !newGenerator(w.seed, stream).drawBool(transactionProbability) {
		return
	}
	for range count {
		w.scheduleRequest(w.random.drawUniform(0, span), w.sendWatch)
	}
}

func (w *workload) drawWatchedKey() string {
	return fmt.Sprint("watched-", w.random.IntN(watchedKeyCount))
}

func (w *workload) sendWatch() {
	n, current := w.pickServer(), &watch{Watch: kv.Watch{Key: []byte(w.drawWatchedKey())}}
	var appliedIndex raft.Index
	var isTracked bool
	inspectState := func(state *kv.State) {
		current.Revision, isTracked, appliedIndex = state.AppendRevision(nil, current.Key), state.IsTrackingChanges(), n.process.replica.GetStatus().AppliedIndex
		// No client reads what applyOutsideLog has changed on a leader, and that includes its count of changes.
		isTracked = isTracked && n != w.corrupted
		current.ttl, _ = state.GetTTL(current.Key)
	}
	w.sendRead(&read{node: n, acceptsAnyNode: true, inspectState: inspectState, onReply: func(_ modelState, err error) {
		entry := w.findCommitted(appliedIndex)
		if err != nil || !isTracked || entry == nil {
			return
		}
		current.entry, w.transactions.watches = *entry, append(w.transactions.watches, current)
		w.scheduleRequest(w.random.drawLogUniform(w.settings.LinkLatency, w.scaleTimeout(1)), func() {
			condition := drawElement(w.random, current, current, nil, drawElement(w.random, w.transactions.watches...))
			w.sendPipeline([]request{&read{}, &writeAttempt{write: w.registerTransaction(condition)}, &read{}}, 0)
		})
	}})
}

// registerTransaction returns a write that differs from all earlier ones.
func (w *workload) registerTransaction(condition *watch) *write {
	number := int64(len(w.writes) + 1)
	text, set := strconv.AppendInt(nil, number, 10), newSetCommand(w.drawWatchedKey(), []byte("value"))
	if w.random.drawBool(0.4) {
		set.TTL = w.random.drawLogUniform(time.Millisecond, w.scaleTimeout(1))
	}
	steps := []kv.Command{{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: number}, newSetCommand("x", text), set, newSetCommand("y", text)}
	if w.random.drawBool(0.3) {
		steps = append(steps, kv.Command{Op: kv.OpDel, Keys: set.Keys})
	}
	var logged kv.Transaction
	if condition != nil {
		logged.Watches = []kv.Watch{condition.Watch}
	}
	for index := range steps {
		logged.Steps = append(logged.Steps, kv.AppendCommand(nil, &steps[index]))
	}
	request := w.registerWrite(kv.Command{Op: kv.OpTransaction, Transaction: &logged})
	// Keys and Amount identify the write in a trace.
	request.transaction, request.command.Keys, request.command.Amount = &transaction{condition, steps}, set.Keys, number
	return request
}

func appendModelState(output []byte, state modelState) []byte {
	return resp.AppendBulk(output, fmt.Sprint(state))
}

// queueOn adds the transaction to the session of k, on behalf of attempt.
func (t *transaction) queueOn(k *connection, attempt *writeAttempt) error {
	readCommand := &session.Command{AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		return appendModelState(output, readModelKeys(state))
	}}
	writeCommand := &session.Command{AppendResult: func(output []byte, _ resp.Version, applied *kv.Result) []byte {
		return resp.AppendInteger(output, applied.Integer)
	}}
	queued := &session.Transaction{}
	if t.watch != nil {
		queued.AddWatch(t.watch.Watch)
	}
	queued.AddRead(readCommand, nil)
	for index := range t.steps {
		queued.AddWrite(writeCommand, &t.steps[index])
		queued.AddRead(readCommand, nil)
	}
	if err := k.session.QueueTransaction(queued, resp.Version2, 0); err != nil {
		return err
	}
	k.recordLastReply(attempt)
	return nil
}

// recordLastReply makes the reply to the last queued request the outcome of attempt, unless it is an error.
func (k *connection) recordLastReply(attempt *writeAttempt) {
	k.session.FilterLastReply(func(output, reply []byte) []byte {
		if resp.Kind(reply[0]) == resp.KindError {
			return append(output, reply...)
		}
		return k.appendResult(output, result{request: attempt, outcome: outcome{transactionReply: string(reply)}})
	})
}

// executeTransaction applies t, which is the next command of entry, to the model.
func (c *cluster) executeTransaction(t *transaction, entry *raft.Entry, state *modelState) outcome {
	if t.watch != nil {
		path := c.evaluateWatch(t.watch, entry)
		if c.countPath(path); path != pathWatchHeld {
			return outcome{transactionReply: string(resp.AppendNullArray(nil, resp.Version2))}
		}
	}
	if c.transactions.writeVersions == nil {
		c.transactions.writeVersions = map[string]version{}
	}
	reply := appendModelState(resp.AppendArrayHeader(nil, 1+2*len(t.steps)), *state)
	for _, step := range t.steps {
		deletedCount := int64(1) // The step before it has set the key, which is none of modelKeys.
		if step.Op == kv.OpDel {
			reply = resp.AppendInteger(reply, deletedCount)
		} else {
			reply = resp.AppendInteger(reply, state.executeCommand(&step).integer)
		}
		reply, c.transactions.writeVersions[string(step.Keys[0])] = appendModelState(reply, *state), c.getLastVersion()+1
	}
	return outcome{transactionReply: string(reply)}
}

func (c *cluster) evaluateWatch(watched *watch, entry *raft.Entry) Path {
	switch {
	case watched.entry.Term.GetEpoch() != entry.Term.GetEpoch():
		return pathWatchEpochEnded
	case watched.entry.Term != entry.Term:
		return pathWatchTermEnded
	case c.transactions.writeVersions[string(watched.Key)] > watched.entry.version:
		return pathWatchKeyWritten
	case watched.ttl != kv.NoTTL && watched.entry.Time.AddDuration(watched.ttl) <= entry.Time:
		return pathWatchKeyExpired
	}
	return pathWatchHeld
}
