package sim

import (
	"bytes"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	maxRetryCount = 4
	// requestIDRetention is longer than any run.
	requestIDRetention = 24 * time.Hour
	// maxFillerSize makes log batches and snapshots span several sectors and blocks.
	maxFillerSize = 5000
	fillerCount   = 4
	fillerPrefix  = "filler-"
)

// workload generates the requests of a run.
type workload struct {
	*cluster
	// isStopped drops the requests that are scheduled and not sent yet.
	isStopped bool
}

// pickServer usually returns a node that considers itself a leader, deposed or not.
func (w *workload) pickServer() *node {
	candidates := drawPermutation(w.random, w.nodes)
	if w.random.drawBool(0.9) {
		for _, n := range candidates {
			if n.isLeader() {
				return n
			}
		}
	}
	return candidates[0]
}

func (w *workload) scheduleRequest(delay time.Duration, send func()) {
	w.scheduleTask(delay, func() {
		if !w.isStopped {
			send()
		}
	})
}

// scheduleReads spreads count reads over span.
func (w *workload) scheduleReads(count int, span time.Duration) {
	for range count {
		w.scheduleRequest(w.random.drawUniform(0, span), func() { w.sendRead(&read{node: w.pickServer()}) })
		w.scheduleRequest(w.random.drawUniform(0, span), func() { w.sendReadChain(drawElement(w.random, w.nodes...), 3) })
		w.scheduleTimedRead(span)
		w.schedulePaymentRead(span)
	}
}

// scheduleWrites spreads count writes over span. Some share a pipeline.
func (w *workload) scheduleWrites(count int, span time.Duration) {
	w.scheduleTransactions(count, span)
	w.schedulePrograms(count, span)
	w.scheduleStreams(count, span)
	for count > 0 {
		writeCount := drawElement(w.random, 1, 1+w.random.IntN(count))
		count -= writeCount
		w.scheduleRequest(w.random.drawUniform(0, span), func() { w.sendPipeline(w.drawPipeline(writeCount), span) })
	}
}

// drawPipeline returns writeCount new writes, with reads around them.
func (w *workload) drawPipeline(writeCount int) (requests []request) {
	for ; ; writeCount-- {
		for w.random.drawBool(0.4) {
			requests = append(requests, &read{acceptsAnyNode: w.random.drawBool(0.5), dependsOnWholeState: w.random.drawBool(0.2)})
		}
		if writeCount == 0 {
			return requests
		}
		requests = append(requests, w.newAttempt(w.registerWrite(w.drawCommand()), 0))
		requests = append(requests, w.drawPayments()...)
		requests = append(requests, w.drawUnixExpiryWrites()...)
	}
}

// sendPipeline sends requests on one new connection, without waiting for replies. They arrive
// as one or more inputs, at most maxGap apart.
func (w *workload) sendPipeline(requests []request, maxGap time.Duration) {
	if p := w.pickServer().process; p != nil {
		w.sendInputs(p.openConnection(), requests, maxGap)
	}
}

func (w *workload) sendInputs(k *connection, requests []request, maxGap time.Duration) {
	n := k.process.node
	if n.process != k.process {
		w.sendPipeline(requests, maxGap)
		return
	}
	count := drawElement(w.random, len(requests), 1+w.random.IntN(len(requests)))
	n.postTask(func() { k.receiveRequests(requests[:count]...) })
	if count < len(requests) {
		gap := w.random.drawUniform(0, drawElement(w.random, maxGap, min(maxGap, w.settings.LinkLatency+w.settings.DiskLatency)))
		w.scheduleRequest(gap, func() { w.sendInputs(k, requests[count:], maxGap) })
	}
}

// newAttempt retries a write with an ID after every error, and sometimes after a success, as
// a client does that has lost the reply.
func (w *workload) newAttempt(command *write, retryCount int) *writeAttempt {
	return &writeAttempt{write: command, onReply: func(_ outcome, err error) {
		if command.command.RequestID != nil && retryCount < maxRetryCount && (err != nil || w.random.drawBool(0.1)) {
			delay := w.random.drawLogUniform(w.settings.LinkLatency, w.scaleTimeout(1.5))
			w.scheduleRequest(delay, func() { w.sendPipeline([]request{w.newAttempt(command, retryCount+1)}, 0) })
		}
	}}
}

// drawCommand returns a command that differs from all earlier ones.
func (w *workload) drawCommand() kv.Command {
	number := int64(len(w.writes) + 1)
	text := strconv.AppendInt(nil, number, 10)
	switch choice := w.random.IntN(12); {
	case choice < 1:
		return newSetCommand("limit", strconv.AppendInt(nil, 100+number, 10))
	case choice < 3:
		return newSetCommand(drawElement(w.random, "x", "y"), text)
	case choice < 4:
		return kv.Command{Op: kv.OpMSet, Keys: [][]byte{[]byte("x"), []byte("y")}, Values: [][]byte{text, text}}
	case choice < 6:
		return kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: number}
	case choice < 10:
		return newRequestCommand(drawElement(w.random, kv.OpDebit, kv.OpDebit, kv.OpCredit), 1+w.random.Int64N(60), text)
	default:
		filler := append(text, bytes.Repeat([]byte{'.'}, w.random.IntN(maxFillerSize))...)
		command := newSetCommand(fillerPrefix+strconv.Itoa(w.random.IntN(fillerCount)), filler)
		if w.random.drawBool(0.2) {
			command.TTL, command.UnixExpiry = w.random.drawLogUniform(time.Millisecond, w.scaleTimeout(0.2)), w.drawUnixExpiry()
		}
		return command
	}
}

func newSetCommand(key string, value []byte) kv.Command {
	return kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{value}}
}

// newRequestCommand returns a debit or a credit of the key "limit".
func newRequestCommand(op kv.Op, amount int64, requestID []byte) kv.Command {
	return kv.Command{Op: op, Keys: [][]byte{[]byte("limit")}, Amount: amount, RequestID: requestID, Retention: requestIDRetention}
}

// sendReadChain reads from n, and right after each answer from another node, which exposes a value
// that one node reveals while another still serves its predecessor.
func (w *workload) sendReadChain(n *node, length int) {
	w.sendRead(&read{node: n, acceptsAnyNode: true, dependsOnWholeState: w.random.drawBool(0.2), onReply: func(_ modelState, err error) {
		if err == nil && length > 1 && !w.isStopped {
			w.sendReadChain(drawElement(w.random, w.pickServer(), drawElement(w.random, w.nodes...)), length-1)
		}
	}})
}
