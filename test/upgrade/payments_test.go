package upgrade

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// exchange is a command, in which @ stands for a hash tag, with its reply.
type exchange struct {
	command  string
	expected ledger.Reply
}

var (
	releasedExchanges = []exchange{
		{"MSET @card 100 @account 100", ledger.OK},
		{"DEBIT @card 30 old", "[1 70]"},
		{"DEBIT @card 80 old-decline", "[0 70]"},
	}
	lastReleasedDebit = exchange{"DEBIT @card 5 mixed", "[1 65]"}
	unchangedBalances = exchange{"MGET @card @account @other", "[65 100 nil]"}
	// newWrites need a feature version that 0.3.0 lacks.
	newWrites = []exchange{
		{"AUTHORIZE 2 @card @account 20 hotel HOLD 86400", "[1 20 approved nil [45 80]]"},
		{"AUTHORIZE 1 @card 10 order HOLD 86400", "[1 10 approved nil [35]]"},
		{"CAPTURE @card order 4 shipment", "[captured 4 6 0 [[@card 4 -10 41]]]"},
		{"VOID @card delayed timeout", "[unknown 0 0 0 []]"},
		{"SETLIMIT @account 15 lower", "[15 0 20 -5]"},
		{"SET @other 1 NX ID create", ledger.OK},
		{"HMSET @profile tier 2", ledger.OK},
		{"EVAL return(redis.call('hget',KEYS[1],'tier')) 1 @profile", "2"},
	}
	upgradedExchanges = []exchange{
		{"DEBIT @card 30 old", "[1 70]"},
		lastReleasedDebit,
		{"DEBIT @card 1 delayed", "[0 41]"},
		{"DEBIT @card 7 new", "[1 34]"},
		{"VOID @card new reversal", "[voided 0 7 0 [[@card -7 0 41]]]"},
		{"VOID @card mixed late-reversal", ledger.NoVoid},
		{"OUTCOME @card old", "[approved 30 0 0 30 debit]"},
		{"OUTCOME @card old-decline", "[declined 0 0 0 0 debit]"},
		{"OUTCOME @card hotel", "[held 0 0 20 20 authorize]"},
		{"BALANCE @card", "[65 4 20 41]"},
	}
)

func TestPaymentsApplyToTheDataOfAReleaseWithoutThem(t *testing.T) {
	released, current := getBinaries(t, thirdReleaseVariable)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	payments := newPaymentChecker(c)
	payments.requireReplies(append(releasedExchanges, lastReleasedDebit, unchangedBalances)...)
	upgradeAllMachinesAtOnce(c, current)
	payments.requireUpgraded()
	crashMachines(c, machineNames...)
	payments.requireUpgraded()
	payments.requireFeedOfUpgrade()
}

// The replicas compare their state hashes, so this also shows that both builds apply each payment alike.
func TestPaymentsAndTheFeedContinueThroughARollingUpgrade(t *testing.T) {
	released, current := getBinaries(t, previousReleaseVariable)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	c.waitForSupportedFeatureVersion()
	payments := newPaymentChecker(c)
	payments.requireReplies(exchange{"SETLIMIT @card 100 open", "[100 0 0 100]"})
	var completed []exchange
	var printers []*supervisor.Process
	sendPayments := func(leaderMachine string) {
		c.transferLeaders(current, leaderMachine)
		printers = append(printers, testcluster.StartCommand(t, "feed", "--config", c.getPath("cluster.toml")))
		round := len(printers)
		available := 101 - round
		completed = append(completed,
			exchange{fmt.Sprintf("AUTHORIZE 1 @card 10 order-%d HOLD 86400", round), ledger.Reply(fmt.Sprintf("[1 10 approved nil [%d]]", available-10))},
			exchange{fmt.Sprintf("CAPTURE @card order-%d 1 shipment-%[1]d MORE", round), ledger.Reply(fmt.Sprintf("[held 1 0 9 [[@card 1 -1 %d]]]", available-10))},
			exchange{fmt.Sprintf("VOID @card order-%d rest-%[1]d", round), ledger.Reply(fmt.Sprintf("[voided 0 9 0 [[@card 0 -9 %d]]]", available-1))})
		// The earlier ones are repeats, which return their first replies.
		payments.requireReplies(completed...)
		payments.requireReplies(exchange{"GET @card", ledger.Reply(fmt.Sprint(available - 1))})
		c.waitForCatchUp()
	}
	for _, machine := range machineNames[1:3] {
		upgradeMachine(c, machine, current)
	}
	sendPayments(machineNames[1])
	sendPayments(machineNames[0])
	for _, machine := range []string{machineNames[0], machineNames[3], machineNames[4]} {
		upgradeMachine(c, machine, current)
	}
	c.waitForNewestFeatureVersion()
	sendPayments(machineNames[1])
	crashMachines(c, machineNames...)
	sendPayments(machineNames[2])
	c.waitForMembers(func(_ int, member memberStatus) error {
		require.Zero(t, member.Status.Metrics.Events["state-diverged"], "divergences of node %d", member.ID)
		return nil
	})
	for _, printer := range printers {
		for round := range printers {
			testcluster.WaitForOutput(t, printer, fmt.Sprintf(`"request_id":"rest-%d"`, round+1))
		}
	}
}

// paymentChecker sends the same exchanges to every shard.
type paymentChecker struct {
	t        *testing.T
	store    *client.Client
	hashTags []string
}

func newPaymentChecker(c *cluster) *paymentChecker {
	p := &paymentChecker{t: c.t, store: c.dialClient()}
	for number := 0; len(p.hashTags) < shardCount; number++ {
		if tag := fmt.Sprintf("{%d}", number); p.store.FindShard(tag) == len(p.hashTags) {
			p.hashTags = append(p.hashTags, tag)
		}
	}
	return p
}

func (p *paymentChecker) sendCommands(exchanges []exchange, check func(sent exchange, reply client.Reply, err error)) {
	for _, tag := range p.hashTags {
		for _, sent := range exchanges {
			reply, err := p.store.Execute(testcluster.NewContext(p.t), strings.Fields(strings.ReplaceAll(sent.command, "@", tag))...)
			sent.expected = ledger.Reply(strings.ReplaceAll(string(sent.expected), "@", tag))
			check(sent, reply, err)
		}
	}
}

func (p *paymentChecker) requireReplies(exchanges ...exchange) {
	p.sendCommands(exchanges, func(sent exchange, reply client.Reply, err error) {
		actual := ledger.ConvertReply(reply)
		if refusal, isReply := errors.AsType[*client.ServerError](err); isReply {
			actual = ledger.ConvertError(refusal.Message)
		}
		require.Equal(p.t, sent.expected, actual, "%s: error %v", sent.command, err)
	})
}

// requireUpgraded may be repeated, because every write has a request ID or is idempotent.
func (p *paymentChecker) requireUpgraded() {
	p.requireReplies(newWrites...)
	p.requireReplies(upgradedExchanges...)
}
