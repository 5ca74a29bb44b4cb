package stockclients

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

var (
	outageTrialCount = flag.Int("outage-trials", 0, "measure this many outages of each kind, with a read deadline of 2 s")
	outageShardCount = flag.Int("outage-shards", 1, "the number of shards in TestReadsContinueDuringOutage")
)

const (
	outageMachineCount = 5
	// readInterval is the period of each library's reads of each card. Every readsPerDebit reads, it also debits the card.
	readInterval  = 50 * time.Millisecond
	readsPerDebit = 10
)

type outagePlan struct {
	inject                     nodeFault
	machineCount, trialCount   int
	faultDuration, readTimeout time.Duration
}

// readRecord holds the results of one library's reads.
type readRecord struct {
	lock                   sync.Mutex
	readCount, failedCount int
	// longestReads is indexed by the trial.
	longestReads []time.Duration
}

func (r *readRecord) addRead(trial int, duration time.Duration, err error) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.readCount, r.longestReads[trial] = r.readCount+1, max(r.longestReads[trial], duration)
	if err != nil {
		r.failedCount++
	}
}

func TestReadsContinueDuringOutage(t *testing.T) {
	libraries := findInstalledLibraries(t)
	// The load outlasts a lease, and the first reads time out before an election. TestTimeLimitOfReads checks the promised 2 s.
	plan := outagePlan{trialCount: 1, faultDuration: 4 * time.Second, readTimeout: 8 * time.Second}
	machineCounts := []int{2}
	if *outageTrialCount > 0 {
		// The fault outlasts the election.
		plan, machineCounts = outagePlan{trialCount: *outageTrialCount, faultDuration: 13 * time.Second, readTimeout: 2 * time.Second}, []int{1, 2}
	}
	for name, inject := range nodeFaults {
		for _, machineCount := range machineCounts {
			plan := plan
			plan.inject, plan.machineCount = inject, machineCount
			t.Run(fmt.Sprint(name, " ", machineCount), func(t *testing.T) {
				if *outageTrialCount > 0 {
					t.Parallel()
				}
				runOutages(t, libraries, plan)
			})
		}
	}
}

func runOutages(t *testing.T, libraries []library, plan outagePlan) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: *outageShardCount, ReplicaCount: outageMachineCount, Profile: topology.ProfileDefault})
	callers := openCallers(t, libraries, cluster, createCards(t, cluster, min(*outageShardCount, outageMachineCount)))
	records := make([]readRecord, len(callers))
	for index := range records {
		records[index].longestReads = make([]time.Duration, plan.trialCount)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range plan.trialCount {
		nodes := selectMachines(cluster, plan.machineCount, random)
		var reads, debits sync.WaitGroup
		for index, c := range callers {
			reads.Go(func() { c.sendOutageLoad(plan, trial, &records[index], &reads, &debits) })
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		assert.NoError(t, plan.inject(testcluster.NewContext(t), cluster, nodes))
		reads.Wait()
		assert.NoError(t, healNodesAndGateways(testcluster.NewContext(t), cluster, nodes))
		debits.Wait()
		waitUntilReady(t, cluster, nodes)
	}
	for index, c := range callers {
		for _, target := range c.cards {
			require.NoError(t, target.checkFinalState(testcluster.NewContext(t), c.store), c.name)
		}
		record := &records[index]
		slices.Sort(record.longestReads)
		t.Logf("%s: %-10s %d of %d reads failed; the longest read of a trial: median %d ms, worst %d ms", t.Name(), c.name, record.failedCount,
			record.readCount, record.longestReads[plan.trialCount/2].Milliseconds(), slices.Max(record.longestReads).Milliseconds())
	}
}

// selectMachines returns the nodes of the machine that leads shard 0, and of random others.
func selectMachines(cluster *testcluster.Cluster, machineCount int, random *rand.Rand) []topology.Node {
	nodes := slices.Clone(cluster.Topology.Nodes)
	isSelected := map[string]bool{cluster.WaitForLeader(0).Machine: true}
	for len(isSelected) < machineCount {
		isSelected[nodes[random.IntN(len(nodes))].Machine] = true
	}
	return slices.DeleteFunc(nodes, func(node topology.Node) bool { return !isSelected[node.Machine] })
}

// waitUntilReady keeps the faults of two trials from adding up.
func waitUntilReady(t *testing.T, cluster *testcluster.Cluster, nodes []topology.Node) {
	for _, node := range nodes {
		testcluster.WaitUntil(t, func() error {
			status, err := cluster.Admin.GetStatus(testcluster.NewContext(t), node)
			if err != nil {
				return err
			}
			return health.CheckReady(&status)
		})
	}
}

// sendOutageLoad starts calls on schedule for faultDuration and the second in which the fault begins.
func (c *caller) sendOutageLoad(plan outagePlan, trial int, record *readRecord, reads, debits *sync.WaitGroup) {
	for round, endTime := 0, time.Now().Add(time.Second+plan.faultDuration); time.Now().Before(endTime); round++ {
		for _, target := range c.cards {
			reads.Go(func() {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(c.t.Context(), plan.readTimeout)
				defer cancel()
				err := target.checkRead(ctx, c.store)
				if err == nil {
					err = ctx.Err() // The time in a driver's input counts too.
				}
				if record.addRead(trial, time.Since(startTime), err); err != nil {
					c.t.Errorf("trial %d, round %d: %s: GET %s: %v", trial, round, c.name, target.key, err)
				}
			})
			if round%readsPerDebit == 0 {
				debits.Go(func() { assert.NoError(c.t, target.checkDebit(testcluster.NewContext(c.t), c.store), c.name) })
			}
		}
		time.Sleep(readInterval)
	}
}
