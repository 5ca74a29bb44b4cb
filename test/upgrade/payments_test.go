package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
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
		{"DEBIT @card 5 old-kept", "[1 65]"},
	}
	unchangedBalances = exchange{"MGET @card @account @other", "[65 100 nil]"}
	// newWrites need a feature version that the released build lacks.
	newWrites = []exchange{
		{"AUTHORIZE 2 @card @account 20 hold HOLD 86400", "[1 20 approved nil [45 80]]"},
		{"AUTHORIZE 2 @card @account 10 settled HOLD 86400", "[1 10 approved nil [35 70]]"},
		{"CAPTURE @card 4 settled", "[captured 4]"},
		{"VOID @card old", "[voided 30]"},
		{"VOID @card delayed", "[unknown 0]"},
		{"DEBIT @account 80 lower FORCE", "[1 -4]"},
		{"SET @other 1 NX ID create", ledger.OK},
	}
	upgradedExchanges = []exchange{
		{"DEBIT @card 30 old", "[1 70]"},
		{"DEBIT @card 5 old-kept", "[1 65]"},
		{"DEBIT @card 1 delayed", "[0 71]"},
		{"OUTCOME @card old", "[voided 30]"},
		{"OUTCOME @card old-decline", "[declined 0]"},
		{"OUTCOME @card old-kept", "[approved 5]"},
		{"OUTCOME @card hold", "[held 20]"},
		{"MGET @card @account @other", "[71 -4 1]"},
	}
)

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
			check(sent, reply, err)
		}
	}
}

func (p *paymentChecker) requireReplies(exchanges ...exchange) {
	p.sendCommands(exchanges, func(sent exchange, reply client.Reply, err error) {
		require.NoError(p.t, err, sent.command)
		require.Equal(p.t, sent.expected, ledger.ConvertReply(reply), sent.command)
	})
}

// requireRefusals accepts the errors of both builds. requireUpgraded shows later that no request ID was used up.
func (p *paymentChecker) requireRefusals() {
	p.sendCommands(newWrites, func(sent exchange, _ client.Reply, err error) {
		require.ErrorIs(p.t, err, client.ErrNotExecuted, sent.command)
		require.ErrorContains(p.t, err, ": ERR ", sent.command)
	})
	p.requireReplies(unchangedBalances)
}

// requireUpgraded may be repeated, because every write has a request ID.
func (p *paymentChecker) requireUpgraded() {
	p.requireReplies(newWrites...)
	p.requireReplies(upgradedExchanges...)
}
