package stockclients

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

var measuresRecovery = flag.Bool("measure-recovery", false, "use the default timing, and fail if a call takes more than two election timeouts")

// callInterval is the period of each library's reads, and of its debits, on each card. Calls start on
// schedule even if earlier ones are pending, because some libraries detect only an idle connection.
const callInterval = 200 * time.Millisecond

// caller sends checked calls through one library.
type caller struct {
	t     *testing.T
	name  string
	store store
	cards []*card

	lock        sync.Mutex
	callCount   int
	longestCall time.Duration
}

// runRound reads and debits every card concurrently, and waits for the replies.
func (c *caller) runRound() {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, target := range c.cards {
		for command, check := range map[string]func(context.Context, store) error{"GET": target.checkRead, "DEBIT": target.checkDebit} {
			calls.Go(func() {
				startTime := time.Now()
				if err := check(ctx, c.store); err != nil {
					c.t.Errorf("%s: %s %s: %v", c.name, command, target.key, err)
				}
				c.lock.Lock()
				defer c.lock.Unlock()
				c.callCount, c.longestCall = c.callCount+1, max(c.longestCall, time.Since(startTime))
			})
		}
	}
	calls.Wait()
}

func runRounds(callers []*caller) {
	var rounds sync.WaitGroup
	for _, c := range callers {
		rounds.Go(c.runRound)
	}
	rounds.Wait()
}

// startLoad starts a round of every caller at each callInterval. stop waits for the pending ones.
func startLoad(callers []*caller) (stop func()) {
	var rounds sync.WaitGroup
	stopped := make(chan struct{})
	rounds.Go(func() {
		for {
			rounds.Go(func() { runRounds(callers) })
			select {
			case <-stopped:
				return
			case <-time.After(callInterval):
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		rounds.Wait()
	})
}

// createCards returns one card for each of two shards.
func createCards(t *testing.T, cluster *testcluster.Cluster) (cards []*card) {
	ctx := testcluster.NewContext(t)
	owner, err := client.Dial(ctx, client.Options{Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	defer owner.Close()
	for shard, key := range []string{"limit:{b}", "limit:{a}"} {
		if actual := owner.FindShard(key); actual != shard {
			t.Fatalf("shard of %s: expected %d, actual %d", key, shard, actual)
		}
		require.NoError(t, owner.Set(ctx, key, fmt.Append(nil, initialLimit)))
		cards = append(cards, newCard(key))
	}
	return cards
}

type leaderFault func(ctx context.Context, cluster *testcluster.Cluster, leader []topology.Node) error

func TestFailover(t *testing.T) {
	logging.Disable() // go-redis logs every failed dial.
	libraries := findInstalledLibraries(t)
	for name, inject := range map[string]leaderFault{
		"crash": func(ctx context.Context, cluster *testcluster.Cluster, leader []topology.Node) error {
			return cluster.Faults.KillAndHold(ctx, leader)
		},
		"cut off": func(ctx context.Context, cluster *testcluster.Cluster, leader []topology.Node) error {
			return cluster.Faults.ApplyChanges(ctx, leader, injector.IsolateNodes(cluster.Topology, leader, faultapi.DirectionBoth))
		},
		"silent": func(_ context.Context, cluster *testcluster.Cluster, leader []topology.Node) error {
			return cluster.Faults.PauseNodes(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if *measuresRecovery {
				t.Parallel()
			}
			runFailover(t, libraries, inject)
		})
	}
}

func runFailover(t *testing.T, libraries []library, inject leaderFault) {
	options := testcluster.Options{ShardCount: 2}
	if *measuresRecovery {
		options.Profile, options.ReplicaCount = topology.ProfileDefault, 5
	}
	cluster := testcluster.Start(t, options)
	cards := createCards(t, cluster)
	var callers []*caller
	for _, entry := range libraries {
		opened := entry.open(t, cluster.GetAddresses()[:3])
		defer opened.Close()
		callers = append(callers, &caller{t: t, name: entry.name, store: opened, cards: cards})
	}
	if runRounds(callers); t.Failed() {
		return
	}

	leader := []topology.Node{cluster.WaitForLeader(0)}
	stopLoad := startLoad(callers)
	defer stopLoad()
	require.NoError(t, inject(testcluster.NewContext(t), cluster, leader))
	runRounds(callers) // Every library must recover while the fault lasts, first under load.
	stopLoad()

	// The old leader returns, possibly with requests in its socket buffers.
	require.NoError(t, cluster.Faults.HealNodes(testcluster.NewContext(t), leader))
	for range 5 {
		runRounds(callers)
	}
	for _, c := range callers {
		c.checkOutcome(2 * cluster.Topology.Timing.ElectionTimeout)
	}
}

func (c *caller) checkOutcome(recoveryLimit time.Duration) {
	ctx := testcluster.NewContext(c.t)
	for _, target := range c.cards {
		if err := target.checkFinalState(ctx, c.store); err != nil {
			c.t.Errorf("%s: %s: %v", c.name, target.key, err)
		}
	}
	if _, err := c.store.Debit(ctx, "missing", 1, c.name); !strings.Contains(fmt.Sprint(err), "NOKEY") || ctx.Err() != nil {
		c.t.Errorf("%s: expected NOKEY without retries, actual %v", c.name, err)
	}
	c.t.Logf("%s: %d calls, the longest took %.1f s", c.name, c.callCount, c.longestCall.Seconds())
	if *measuresRecovery && c.longestCall > recoveryLimit {
		c.t.Errorf("%s: expected every call to end within %v, actual %v", c.name, recoveryLimit, c.longestCall)
	}
}
