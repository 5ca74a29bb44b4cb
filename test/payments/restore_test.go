package payments

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestPaymentsContinueAfterRestoresIntoOtherShardCounts(t *testing.T) {
	const accountCount, writeCount = 40, 40
	accounts, backupDirectory := newAccounts(accountCount), ""
	for _, shardCount := range []int{2, 3, 1, 1} {
		cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, ReplicaCount: 1})
		if backupDirectory != "" {
			testcluster.RequireSuccess(t, "restore", "--data-dir", string(cluster.Directory), "--input", backupDirectory)
		}
		store := dialStore(t, cluster)
		execute := func(command string) string {
			return executeCommand(t, store, strings.Fields(command), ledger.ConvertReply)
		}
		if backupDirectory != "" {
			testcluster.WaitForValue(t, "[9 0 0 9]", func() string { return execute("BALANCE timer") })
		}
		compareAccounts(t, store, accounts, writeCount)
		require.Equal(t, "[1 5 approved nil [4]]", execute(fmt.Sprintf("AUTHORIZE 1 timer 5 %d HOLD 1 INIT 1 9 0", time.Now().UnixNano())))
		backupDirectory = t.TempDir()
		testcluster.RequireSuccess(t, "backup", "--data-dir", string(cluster.Directory), "--output", backupDirectory)
	}
}
