package gateway_test

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestTransactionsSurviveTransfers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault, Arguments: []string{"--rebalance-delay", "1h"}})
	address := startGateway(t, cluster).address
	client := dialServer(t, address)
	testcluster.WaitForValue(t, "OK", func() string { return client.executeCommand("WATCH {a}") })
	client.runScript(`
		MULTI => OK
		SET {a}counter 0 => QUEUED
		SETLIMIT {a}card 100 first => QUEUED
		AUTHORIZE 1 {a}card 30 order HOLD 600 => QUEUED
		GET {a}card => QUEUED
		EXEC => [OK ...
		WATCH {a}card => OK
		GET {a}card => 70
		VOID {a}card order reversal => ...
		MULTI => OK
		EXEC => nil
		MULTI => OK
		DEL {a}card => QUEUED
		DBSIZE => CROSSSLOT ...
		MGET a b => CROSSSLOT ...
		EXEC => EXECABORT ...
		EXECBATCH x => ERR only a node ...
		GET {a}card => 100`)

	var workers sync.WaitGroup
	var isStopped atomic.Bool
	var commitCount atomic.Int64
	for range 4 {
		worker := dialServer(t, address)
		workers.Go(func() {
			for !isStopped.Load() && assert.Equal(t, "OK", worker.executeCommand("WATCH {a}counter")) {
				value, err := strconv.Atoi(worker.executeCommand("GET {a}counter"))
				assert.NoError(t, err)
				worker.sendCommands("MULTI", fmt.Sprint("SET {a}counter ", value+1), "EXEC")
				if replies := worker.readReply() + worker.readReply() + worker.readReply(); replies != "OKQUEUEDnil" && assert.Equal(t, "OKQUEUED[OK]", replies) {
					commitCount.Add(1)
				}
			}
		})
	}
	stopWorkers := func() {
		isStopped.Store(true)
		workers.Wait()
	}
	defer stopWorkers()
	for _, machine := range []string{"m2", "m3", "m1", "m2"} {
		testcluster.RequireSuccess(t, "transfer", "--data-dir", string(cluster.Directory), "--all", "--to-machine", machine)
		minCount := commitCount.Load() + 20
		testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(commitCount.Load() >= minCount) })
	}
	stopWorkers()
	require.Equal(t, fmt.Sprint(commitCount.Load()), client.executeCommand("GET {a}counter"))
}
