package sim

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckConservation fails if a balance, or the reply to a payment, differs from that of package ledger (P8).
const CheckConservation Check = "conservation"

const (
	pathHoldExpired           Path = "payment/hold-expired"
	pathExpiryOvertaken       Path = "payment/expiry-overtaken"
	pathPaymentReadOnFollower Path = "payment/read-on-follower"
	pathPaymentNeedsUpgrade   Path = "payment/refused-before-upgrade"
)

// paymentReplyWords are parts of replies, each of which is counted as a path.
var paymentReplyWords = []string{"partial", "insufficient", "blocked", "captured", "voided", "unknown", "NOHOLD", "NOKEY", "IDCONFLICT"}

func getReplyPath(word string) Path { return Path("payment/reply-" + word) }

func listPaymentPaths() []Path {
	paths := []Path{pathHoldExpired, pathExpiryOvertaken, pathPaymentReadOnFollower, pathPaymentNeedsUpgrade}
	for _, word := range paymentReplyWords {
		paths = append(paths, getReplyPath(word))
	}
	return paths
}

// paymentChecker runs package ledger on the committed log.
type paymentChecker struct {
	// ledgers is never empty, and is sorted by version.
	ledgers []versionedLedger
	// generator is nil until the first payment of an epoch.
	generator *ledger.Generator
	// holds identifies the target of a kv.OpReleaseHold.
	holds map[kv.RequestDigest]ledger.Request
	// featureVersion is that of the node that first applied the last entry.
	featureVersion raft.FeatureVersion
}

// versionedLedger is the model from its version until that of the next one.
type versionedLedger struct {
	*ledger.State
	version version
}

// execution is one occurrence of a payment in the log. Equal captures or voids can have different replies.
type execution struct {
	version  version
	expected ledger.Reply
}

// newPaymentChecker begins an epoch, whose payments use new keys: the model lacks the outcomes of the earlier ones.
func newPaymentChecker(earlier []versionedLedger, first version) paymentChecker {
	return paymentChecker{ledgers: append(earlier, versionedLedger{ledger.NewState(), first}), holds: map[kv.RequestDigest]ledger.Request{}}
}

// listLedgers returns the models from first on.
func (p *paymentChecker) listLedgers(first version) []versionedLedger {
	return p.ledgers[sort.Search(len(p.ledgers), func(index int) bool { return p.ledgers[index].version > first })-1:]
}

func (p *paymentChecker) getLastLedger() *ledger.State { return p.ledgers[len(p.ledgers)-1].State }

// appendLedger returns the model of the next version, for the caller to modify.
func (c *cluster) appendLedger() *ledger.State {
	c.payments.ledgers = append(c.payments.ledgers, versionedLedger{c.payments.getLastLedger().Clone(), c.getLastVersion() + 1})
	return c.payments.getLastLedger()
}

func (c *cluster) recordPayment(request *write, logTime raft.LogTime) {
	if op := request.command.Op; c.payments.featureVersion < kv.AuthorizationVersion && !slices.Contains([]kv.Op{kv.OpSet, kv.OpDel, kv.OpDebit, kv.OpCredit}, op) {
		c.reportViolation(CheckProcessFailure, "%v is committed at feature version %d", request, c.payments.featureVersion)
	}
	request.executions = append(request.executions, execution{request.lastVersion, c.appendLedger().ExecuteCommand(request.payment, time.Duration(logTime))})
	if request.payment.Hold > 0 {
		c.payments.holds[kv.ComputeRequestDigest(request.command.Keys[0], request.command.RequestID)] = request.payment.GetRequest()
	}
}

// recordExpiry handles a command that no client sent. Only the expiry of a hold is one.
func (c *cluster) recordExpiry(encoded []byte, logTime raft.LogTime) {
	var command kv.Command
	if kv.DecodeCommand(encoded, &command) != nil || command.Op != kv.OpReleaseHold {
		c.reportViolation(CheckLinearizability, "the log holds the command %q, which no client sent", encoded)
	}
	if hold, isOfEpoch := c.payments.holds[command.Digest]; c.appendLedger().ExpireHold(hold, time.Duration(logTime)) {
		c.countPath(pathHoldExpired)
	} else if isOfEpoch {
		c.countPath(pathExpiryOvertaken)
	}
}

// checkPayment verifies an acknowledged payment, and returns the lowest version at which it can have executed.
func (c *cluster) checkPayment(attempt *writeAttempt, actual ledger.Reply) version {
	executions := attempt.write.executions
	index := slices.IndexFunc(executions, func(e execution) bool { return e.version > attempt.startVersion && e.expected == actual })
	if index < 0 {
		c.reportViolation(CheckConservation, "%v returned %s, expected one of %v after version %d", attempt.write, actual, executions, attempt.startVersion)
	}
	for _, word := range paymentReplyWords {
		if strings.Contains(string(actual), word) {
			c.countPath(getReplyPath(word))
		}
	}
	return executions[index].version
}

// checkPaymentRead is checkRead for a paymentRead.
func (c *cluster) checkPaymentRead(n *node, startVersion version, command *ledger.Command, actual ledger.Reply) version {
	ledgers := c.payments.listLedgers(startVersion)
	index := slices.IndexFunc(ledgers, func(model versionedLedger) bool { return model.ExecuteCommand(command, 0) == actual })
	if index < 0 {
		c.reportViolation(CheckLinearizability, "%v answers %v with %s, expected %s or a later state", n, command, actual, ledgers[0].ExecuteCommand(command, 0))
	}
	return max(startVersion, ledgers[index].version)
}

// checkBalances verifies the keys of n, which has applied the log up to applied.
func (c *cluster) checkBalances(n *node, applied *committedEntry) {
	if c.payments.generator == nil {
		return
	}
	command := c.payments.generator.NewFullRead()
	expected := c.payments.listLedgers(applied.version)[0].ExecuteCommand(&command, 0)
	if actual := executePaymentRead(n.process.replica.GetState(), &command); actual != expected {
		c.reportViolation(CheckConservation, "%v at index %d: %v is %s, expected %s", n, applied.Index, &command, actual, expected)
	}
}

// listUnaffectedBalances returns the read of the keys that the lease of p covers, with its reply.
func (p *process) listUnaffectedBalances() (ledger.Command, ledger.Reply) {
	generator := p.node.cluster.payments.generator
	if generator == nil {
		return ledger.Command{}, ""
	}
	command := generator.NewFullRead()
	if command.Keys = slices.DeleteFunc(command.Keys, func(key ledger.Key) bool { return p.replica.IsKeyPending([]byte(key.Name)) }); len(command.Keys) == 0 {
		return command, ""
	}
	return command, executePaymentRead(p.replica.GetState(), &command)
}

// checkHoldsExpire verifies that a converged shard returns every short hold without further requests.
func (c *cluster) checkHoldsExpire() {
	countShortHolds := func() int { return c.payments.getLastLedger().CountDueHolds(ledger.LongHold / 2) }
	if countShortHolds() == 0 {
		return
	}
	// The log time of an idle shard advances in steps.
	const maxIdleDelay = 3 * time.Second
	if !c.pollUntil(c.scaleTimeout(2*maxShortHold)+maxIdleDelay, func() bool { return countShortHolds() == 0 && c.hasConverged() }) {
		c.reportViolation(CheckLiveness, "%d holds have not expired:%s", countShortHolds(), c.describeNodes())
	}
}
