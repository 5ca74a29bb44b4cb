package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// maxShortHold is in election timeouts. Some holds thus expire while the shard has no leader.
const maxShortHold = 1.5

// hasPayments reports whether the run adds the commands of package ledger to its other requests.
func (w *workload) hasPayments() bool {
	const stream, probability = 40, 0.3
	return newGenerator(w.seed, stream).drawBool(probability) || w.options.SealsIDs
}

// drawPayments returns the payment commands that accompany one write of a pipeline.
func (w *workload) drawPayments() (requests []request) {
	for w.hasPayments() && w.random.drawBool(0.6) {
		if w.random.drawBool(0.3) {
			requests = append(requests, w.drawPaymentRead())
			continue
		}
		payment := w.getPaymentGenerator().DrawWrite()
		// The model does not describe these commands before the upgrade, when they store no limit.
		if !w.payments.isUpgraded && slices.Contains([]ledger.Name{ledger.Debit, ledger.Credit, ledger.Decrement}, payment.Name) {
			continue
		}
		registered := w.registerWrite(convertPayment(&payment))
		registered.payment = &payment
		requests = append(requests, w.newAttempt(registered, 0))
	}
	return requests
}

func (w *workload) getPaymentGenerator() *ledger.Generator {
	if w.payments.generator == nil {
		w.payments.generator = ledger.NewGenerator(w.random.Uint64(), fmt.Sprintf("{%d}", w.getLastVersion()), func() time.Duration {
			return w.random.drawLogUniform(w.settings.LinkLatency, w.scaleTimeout(maxShortHold))
		})
	}
	return w.payments.generator
}

func (w *workload) drawPaymentRead() *paymentRead {
	return &paymentRead{command: w.getPaymentGenerator().DrawRead(), acceptsAnyNode: w.random.drawBool(0.5)}
}

// schedulePaymentRead reads from a leader or any other node within span.
func (w *workload) schedulePaymentRead(span time.Duration) {
	if w.hasPayments() {
		w.scheduleRequest(w.random.drawUniform(0, span), func() {
			n, r := drawElement(w.random, w.pickServer(), drawElement(w.random, w.nodes...)), w.drawPaymentRead()
			n.postTask(func() { w.sendInputs(n.process.openConnection(), []request{r}, 0) })
		})
	}
}

// paymentRead is a read of package ledger. Unlike a read, it names only the keys that it reads.
type paymentRead struct {
	command        ledger.Command
	acceptsAnyNode bool
	startVersion   version
}

func (r *paymentRead) queueOn(k *connection) {
	r.startVersion = k.cluster.observedVersion
	readsOnlyValues := r.command.Name == ledger.GetValues || r.command.Name == ledger.Balance
	command := &session.Command{ReadsOnlyValues: readsOnlyValues, AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		return k.appendResult(output, result{request: r, outcome: outcome{reply: executePaymentRead(state, &r.command)}})
	}}
	k.session.SetFollowerReads(r.acceptsAnyNode)
	k.session.QueueRead(command, resp.Version2, 0, describePaymentRead(command, &r.command))
}

// describePaymentRead sets execution.ReadsRequestID, and returns the arguments of read.
func describePaymentRead(execution *session.Command, read *ledger.Command) [][]byte {
	if execution.ReadsRequestID = read.Name == ledger.Outcome; execution.ReadsRequestID {
		return append(convertPayment(read).Keys, []byte(read.RequestID))
	}
	return convertPayment(read).Keys
}

func (r *paymentRead) checkReply(k *connection, actual result, err error) {
	c := k.cluster
	c.writeTrace("%v %v: %s, error %v", k, &r.command, actual.outcome.reply, err)
	if err != nil {
		return
	}
	if !k.process.node.isLeader() {
		c.countPath(pathPaymentReadOnFollower)
	}
	k.version = c.checkPaymentRead(k.process.node, max(r.startVersion, k.version), &r.command, actual.outcome.reply)
	c.observedVersion = max(c.observedVersion, k.version)
}
