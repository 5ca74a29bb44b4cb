package upgrade

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestIDsOfTheReleaseAreSealedOnceAllMembersAreUpgraded(t *testing.T) {
	released, current := getBinaries(t, previousReleaseVariable)
	t.Parallel()
	// With this limit, the debits of each shard are due for a seal.
	const debitCount, senderCount = 2500, 50
	c := startCluster(t, released, "--memory-limit-mib", "1")
	c.requireSuccess(released, "init")
	c.waitForSupportedFeatureVersion()
	payments, ctx := newPaymentChecker(c), testcluster.NewContext(t)
	payments.requireReplies(exchange{"SET @card 10000", "OK"}, exchange{"DEBIT @card 30 first", "[1 9970]"})
	sendDebits := func() {
		var senders errgroup.Group
		senders.SetLimit(senderCount)
		for number := range debitCount * len(payments.hashTags) {
			senders.Go(func() error {
				_, err := payments.store.DebitWithID(ctx, payments.hashTags[number/debitCount]+"card", 1, strconv.Itoa(number))
				return err
			})
		}
		require.NoError(t, senders.Wait())
	}
	sendDebits()
	for _, machine := range machineNames[1:] {
		upgradeMachine(c, machine, current)
	}
	c.transferLeaders(current, machineNames[1])
	payments.requireReplies(exchange{"DEBIT @card 70 mixed", "[1 7400]"})
	c.waitForMembers(func(_ int, member memberStatus) error {
		require.Zero(t, member.Status.Replica.SealedIDs.IDCount, "node %d", member.ID)
		return nil
	})
	upgradeMachine(c, machineNames[0], current)
	c.waitForMembers(func(_ int, member memberStatus) error {
		if sealed := member.Status.Replica.SealedIDs; sealed.IDCount < debitCount || sealed.DiskBytes == 0 {
			return fmt.Errorf("expected a file with all request IDs, actual %+v", sealed)
		}
		return nil
	})
	sendDebits()
	payments.requireReplies(exchange{"DEBIT @card 30 first", "[1 9970]"}, exchange{"VOID @card first late", "[voided 0 30 0 [[@card -30 0 7430]]]"})
}
