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
var paymentReplyWords = []string{"partial", "insufficient", "blocked", "captured", "voided", "unknown", "NOHOLD", "NOKEY", "IDCONFLICT", "HELD", "NOVOID"}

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
	// isUpgraded is true once a node has applied raft.FeatureVersionPayments in this epoch.
	isUpgraded bool
}

// versionedLedger is the model from its version until that of the next one.
type versionedLedger struct {
	*ledger.State
	version version
}

// execution is one occurrence of a payment in the log. Equal commands without an ID can have different replies.
type execution struct {
	version  version
	expected ledger.Reply
}

// newPaymentChecker begins an epoch, whose payments use new keys: the model lacks the outcomes of the earlier ones.
func newPaymentChecker(earlier []versionedLedger, first version) paymentChecker {
	return paymentChecker{ledgers: append(earlier, versionedLedger{ledger.NewState(), first})}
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
	if !c.payments.isUpgraded && !slices.Contains([]kv.Op{kv.OpSet, kv.OpDel}, request.command.Op) {
		c.reportViolation(CheckProcessFailure, "%v is committed before feature version %d", request, raft.FeatureVersionPayments)
	}
	request.executions = append(request.executions, execution{request.lastVersion, c.appendLedger().ExecuteCommand(request.payment, time.Duration(logTime))})
}

// recordExpiry handles a command that no client sent. Only the expiry of a hold or of keys is one.
func (c *cluster) recordExpiry(encoded []byte, logTime raft.LogTime) {
	if kv.Op(encoded[0]) == kv.OpCreateSlotTable { // A scenario proposes it in place of the node.
		return
	}
	if kv.Op(encoded[0]) == kv.OpSealIDs && c.settings.SealCost > 0 {
		c.countPath(pathIDsSealed)
		return
	}
	var command kv.Command
	if kv.DecodeCommand(encoded, &command) != nil || command.Op != kv.OpExpireHold && command.Op != kv.OpExpireKeys {
		c.reportViolation(CheckLinearizability, "the log holds the command %q, which no client sent", encoded)
	}
	if command.Op == kv.OpExpireKeys {
		return
	}
	if c.appendLedger().ExpireHold(ledger.Request{Key: string(command.Keys[0]), ID: string(command.TargetID)}, time.Duration(logTime)) {
		c.countPath(pathHoldExpired)
	} else {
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
	for _, command := range c.payments.generator.ListAuditReads() {
		expected := c.payments.listLedgers(applied.version)[0].ExecuteCommand(&command, 0)
		if actual := executePaymentRead(n.process.replica.GetState(), &command); actual != expected {
			c.reportViolation(CheckConservation, "%v at index %d: %v is %s, expected %s", n, applied.Index, &command, actual, expected)
		}
	}
}

// listUnaffectedBalances returns the balances that the lease of p covers.
func (p *process) listUnaffectedBalances() (balances []coveredBalance) {
	if generator := p.node.cluster.payments.generator; generator != nil {
		for _, key := range generator.NewFullRead().Keys {
			if name := []byte(key.Name); !p.replica.IsKeyPending(name) {
				balance, _ := p.replica.GetState().GetBalance(name)
				balances = append(balances, coveredBalance{name, balance})
			}
		}
	}
	return balances
}

type coveredBalance struct {
	key     []byte
	balance kv.Balance
}

// checkUnaffectedBalances is a part of checkUnaffectedKeys.
func (c *cluster) checkUnaffectedBalances(n *node, index raft.Index) {
	state := n.process.replica.GetState()
	for _, covered := range n.process.unaffected.balances {
		if actual, _ := state.GetBalance(covered.key); actual != covered.balance && (n != c.corrupted || state.CheckIntegrity() == nil) {
			c.reportViolation(CheckConfirmation, "the lease of %v covered %q although the committed index %d changes it", n, covered.key, index)
		}
	}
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
