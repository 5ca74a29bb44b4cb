package sim

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// maxShortHold is in election timeouts. Some holds thus expire while the shard has no leader.
const maxShortHold = 1.5

// drawPayments returns the payment commands that accompany one write of a pipeline.
func (w *workload) drawPayments() (requests []request) {
	for w.settings.HasPayments && w.random.drawBool(0.6) {
		if w.random.drawBool(0.3) {
			requests = append(requests, w.drawPaymentRead())
			continue
		}
		payment := w.getPaymentGenerator().DrawWrite()
		payment.IsUntracked = payment.Name == ledger.Debit && payment.Mode != ledger.Force && w.payments.featureVersion < kv.AuthorizationVersion
		command := convertPayment(&payment)
		command.SelectEncoding(w.payments.featureVersion)
		registered := w.registerWrite(command)
		registered.payment = &payment
		requests = append(requests, w.newAttempt(registered, 0))
	}
	return requests
}

func (w *workload) getPaymentGenerator() *ledger.Generator {
	if w.payments.generator == nil {
		w.payments.generator = ledger.NewGenerator(w.random.Uint64(), fmt.Sprint(w.getLastVersion(), ":"), func() time.Duration {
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
	if w.settings.HasPayments {
		w.scheduleRequest(w.random.drawUniform(0, span), func() {
			n, r := drawElement(w.random, w.pickServer(), drawElement(w.random, w.nodes...)), w.drawPaymentRead()
			n.postTask(func() { w.sendInputs(n.process.openConnection(), []request{r}, 0) })
		})
	}
}

// paymentRead is MGET or OUTCOME. Unlike a read, it names only the keys that it reads.
type paymentRead struct {
	command        ledger.Command
	acceptsAnyNode bool
	startVersion   version
}

func (r *paymentRead) queueOn(k *connection) {
	r.startVersion = k.cluster.observedVersion
	command := &session.Command{ReadsOnlyValues: r.command.Name == ledger.GetValues, AppendRead: func(output []byte, state *kv.State, _ *session.Request) []byte {
		return k.appendResult(output, result{request: r, reply: executePaymentRead(state, &r.command)})
	}}
	k.session.SetFollowerReads(r.acceptsAnyNode)
	k.queueRead(command, convertPayment(&r.command).Keys)
}

func (r *paymentRead) checkReply(k *connection, actual result, err error) {
	c := k.cluster
	c.writeTrace("%v %v: %s, error %v", k, &r.command, actual.reply, err)
	if err != nil {
		return
	}
	if !k.process.node.isLeader() {
		c.countPath(pathPaymentReadOnFollower)
	}
	k.version = c.checkPaymentRead(k.process.node, max(r.startVersion, k.version), &r.command, actual.reply)
	c.observedVersion = max(c.observedVersion, k.version)
}
