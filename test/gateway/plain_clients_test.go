package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// counterTags are those of each worker's counters, on two shards.
var counterTags = []string{"a", "b"}

// startLibraryWorkload sends the kinds of call in which the libraries' cluster clients give wrong answers (docs/known-issues.md):
// unawaited writes, pipelines of reads and writes on a shared client, transactions, and scans and counts of all keys.
// network may be nil.
func startLibraryWorkload(t *testing.T, cluster *testcluster.Cluster, usesIncrements bool, network *stallingNetwork) *workload {
	machines, selectionCount := cluster.Topology.GetMachineNames(), 0
	selectAddress := func() string {
		address, _ := cluster.Topology.FindGatewayAddress(machines[selectionCount%len(machines)])
		selectionCount++
		if network != nil {
			return network.startProxy(address)
		}
		return address
	}
	libraries, owner := connectLibraries(t, selectAddress), dialServer(t, selectAddress())
	w := &workload{t: t, roundCounts: make([]atomic.Int64, len(libraries)*workersPerLibrary)}
	for index := range w.roundCounts {
		for _, tag := range counterTags {
			owner.runScript(fmt.Sprintf("SET {%s}%d 0 => OK", tag, index))
		}
	}
	nextIndex := 0
	for name, runCall := range libraries {
		for range workersPerLibrary {
			worker := &libraryWorker{workload: w, name: name, runCall: runCall, index: nextIndex, usesIncrements: usesIncrements, balances: map[string]int{}}
			nextIndex++
			w.workers.Go(worker.runRounds)
		}
	}
	return w
}

type libraryWorker struct {
	*workload
	name           string
	runCall        callFunc
	index          int
	usesIncrements bool
	balances       map[string]int
}

func (w *libraryWorker) runRounds() {
	for random := rand.New(rand.NewPCG(1, uint64(w.index))); !w.isStopped.Load() && !w.t.Failed(); time.Sleep(5 * time.Millisecond) {
		if w.checkPipeline(random); random.IntN(10) == 0 {
			w.checkKeyspace()
		}
		w.roundCounts[w.index].Add(1)
	}
}

func (w *libraryWorker) executeCommands(isAtomic bool, commands ...string) []any {
	ctx, cancel := context.WithTimeout(w.t.Context(), testcluster.Timeout)
	defer cancel()
	call := libraryCall{Worker: w.index % workersPerLibrary, IsAtomic: isAtomic}
	for _, command := range commands {
		call.Commands = append(call.Commands, strings.Fields(command))
	}
	return w.runCall(ctx, call)
}

func (w *libraryWorker) checkPipeline(random *rand.Rand) {
	var commands, expected []string
	key, isAtomic := "", w.usesIncrements && random.IntN(4) == 0
	for range 1 + random.IntN(12) {
		if key == "" || !isAtomic {
			key = fmt.Sprintf("{%s}%d", counterTags[random.IntN(len(counterTags))], w.index)
		}
		if w.usesIncrements && random.IntN(8) == 0 { // A library that repeats it after the next write deletes the key.
			commands, expected = append(commands, fmt.Sprint("DELIFEQ ", key, " ", w.balances[key]+1)), append(expected, "0")
		}
		command, reply := predictCommand(w.balances, key, random.IntN(3), w.usesIncrements)
		commands, expected = append(commands, command), append(expected, reply)
	}
	assert.Equal(w.t, fmt.Sprint(expected), fmt.Sprint(w.executeCommands(isAtomic, commands...)), "%s: %q, atomic %t", w.name, commands, isAtomic)
}

func (w *libraryWorker) checkKeyspace() {
	expectedCount, keys := len(w.roundCounts)*len(counterTags), map[string]bool{}
	assert.Equal(w.t, fmt.Sprint([]int{expectedCount}), fmt.Sprint(w.executeCommands(false, "DBSIZE")), w.name)
	for cursor, isFirst := "0", true; cursor != "0" || isFirst; isFirst = false {
		page := strings.NewReplacer("[", "", "]", "").Replace(fmt.Sprint(w.executeCommands(false, "SCAN "+cursor)))
		cursor, page, _ = strings.Cut(page, " ")
		if _, err := strconv.ParseUint(cursor, 10, 53); !assert.NoError(w.t, err, "%s: %s", w.name, page) {
			return
		}
		for key := range strings.FieldsSeq(page) {
			keys[key] = true
		}
	}
	assert.Len(w.t, keys, expectedCount, w.name)
}

func TestMaintenanceFailsAndReordersNoCallOfAPlainClient(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault, Arguments: []string{"--machines", "4"}})
	load := startLibraryWorkload(t, cluster, true, nil)
	defer load.stopWorkers()
	commands := []string{"restart --all", "drain m1", "drain m1 --undo"}
	for index := range 12 {
		commands = append(commands, fmt.Sprint("transfer --shard ", index%2))
	}
	for _, command := range append(commands, "member move --from m3") {
		load.waitForProgress()
		testcluster.RequireSuccess(t, append(strings.Fields(command), "--data-dir", string(cluster.Directory))...)
	}
	load.waitForProgress()
}

func TestDeadLeaderFailsAndReordersNoReadOrCreditOfAPlainClient(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 5})
	load := startLibraryWorkload(t, cluster, false, nil)
	defer load.stopWorkers()
	for shard := range 2 {
		load.waitForProgress()
		require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(shard)}))
		load.waitForProgress()
	}
}

// Each step has the trigger of the scripts of test/knownissues that it names, which fail with cluster clients.
// replica_read_overtakes_pipelined_write and cluster_client_bypasses_transaction need only the workload.
func TestTriggersOfClusterClientBugsAffectNoPlainClient(t *testing.T) {
	cluster, network := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 5, Profile: topology.ProfileDefault}), &stallingNetwork{t: t}
	runCommands := func(commands ...string) {
		for _, command := range commands {
			testcluster.RequireSuccess(t, append(strings.Fields(command), "--data-dir", string(cluster.Directory))...)
		}
	}
	const transfer = "transfer --all --to-machine "
	runCommands(transfer + "m1")
	load := startLibraryWorkload(t, cluster, true, network)
	defer load.stopWorkers()
	for _, step := range []struct {
		scripts   string
		isStalled bool
		commands  []string
	}{
		{"node_client_reorders_pipeline, redis_py_pipeline_split_by_thread, go_redis_full_duplex_reorders, rueidis_splits_retried_call", false, []string{transfer + "m2", transfer + "m1"}},
		{"stalled_pipeline_reordered", true, []string{transfer + "m2", transfer + "m3"}},
		{"rueidis_redirected_to_first_node", true, []string{transfer + "m2", transfer + "m3"}},
		{"ioredis_lists_wrong_masters", false, []string{"fault isolate --machine m5", transfer + "m1", "fault heal"}},
		{"redis_py_dbsize_counts_shard_twice, redis_py_asyncio_keeps_old_roles", false, []string{"fault kill --node 2", "restart m1"}},
		{"redis_py_asyncio_repeats_answered_commands, redis_py_asyncio_shifts_pipeline_replies", false, []string{"fault pause --leader 1 --for 1s"}},
	} {
		func() {
			if step.isStalled {
				network.stall.Lock()
				defer network.stall.Unlock()
			}
			runCommands(step.commands...)
		}()
		load.waitForProgress()
		require.False(t, t.Failed(), step.scripts)
	}
}
