package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

const pathReadDeferred Path = "client/read-answered-out-of-order"

// One of deferralPeriod connections accepts deferred replies.
const deferralPeriod = 3

// deferredRead is a read, or on an endpoint any request, whose placeholder has arrived.
type deferredRead struct {
	request
	tag int64
}

// recordPlaceholder requires that r is a read. Requests must then execute in the order of their replies.
func (k *connection) recordPlaceholder(r request, tag int64) {
	if _, isWrite := r.(*writeAttempt); isWrite && !k.isUnordered() || !k.session.AcceptsDeferral() {
		k.cluster.reportViolation(CheckConnectionOrder, "%v defers a request that must be answered in order", k)
	}
	k.deferredReads = append(k.deferredReads, deferredRead{r, tag})
}

// checkDeferredReply consumes the reply that follows the header with tag.
func (k *connection) checkDeferredReply(tag int64) {
	reply, size, _ := resp.ParseReply(k.output)
	index := slices.IndexFunc(k.deferredReads, func(r deferredRead) bool { return r.tag == tag })
	if size == 0 || index < 0 {
		k.cluster.reportViolation(CheckConnectionOrder, "%v has the output %q for the tag %d", k, k.output, tag)
	}
	deferred := k.deferredReads[index].request
	k.output, k.deferredReads = k.output[size:], slices.Delete(k.deferredReads, index, index+1)
	k.cluster.countPath(pathReadDeferred)
	k.checkResult(deferred, reply)
}

func (k *connection) countUnanswered() int { return len(k.unanswered) + len(k.deferredReads) }
