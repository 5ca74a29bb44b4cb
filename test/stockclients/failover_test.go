package stockclients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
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

// createCards returns one card for each of the first cardCount shards.
func createCards(t *testing.T, cluster *testcluster.Cluster, cardCount int) (cards []*card) {
	ctx := testcluster.NewContext(t)
	owner, err := client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	defer owner.Close()
	for number := 0; len(cards) < cardCount; number++ {
		key := fmt.Sprint("limit:", number)
		if owner.FindShard(key) != len(cards) {
			continue
		}
		require.NoError(t, owner.Set(ctx, key, fmt.Append(nil, initialLimit)))
		cards = append(cards, newCard(key))
	}
	return cards
}

// openCallers returns a caller for each library, after one successful round.
func openCallers(t *testing.T, libraries []library, cluster *testcluster.Cluster, cards []*card) (callers []*caller) {
	for _, entry := range libraries {
		opened := entry.openStore(t, listGateways(cluster))
		t.Cleanup(func() { opened.Close() })
		callers = append(callers, &caller{t: t, name: entry.name, store: opened, cards: cards})
	}
	if runRounds(callers); t.Failed() {
		t.FailNow()
	}
	return callers
}

type nodeFault func(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node) error

var nodeFaults = map[string]nodeFault{
	"crash": func(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node) error {
		return errors.Join(cluster.Faults.KillAndHold(ctx, nodes), setGatewayFaults(ctx, cluster, nodes, faultapi.GatewayFaults{IsKilled: true, IsHeld: true}))
	},
	"cut off": func(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node) error {
		return errors.Join(cluster.Faults.ApplyChanges(ctx, nodes, injector.IsolateNodes(cluster.Topology, nodes, faultapi.DirectionBoth)),
			setGatewayFaults(ctx, cluster, nodes, faultapi.GatewayFaults{IsCut: true}))
	},
	"silent": func(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node) error {
		return errors.Join(cluster.Faults.PauseNodes(nodes), setGatewayFaults(ctx, cluster, nodes, faultapi.GatewayFaults{IsPaused: true}))
	},
}

func listGateways(cluster *testcluster.Cluster) (addresses []string) {
	for _, name := range cluster.Topology.GetMachineNames() {
		address, _ := cluster.Topology.FindGatewayAddress(name)
		addresses = append(addresses, address)
	}
	return addresses
}

// setGatewayFaults applies faults to the gateways on the machines of nodes.
func setGatewayFaults(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node, faults faultapi.GatewayFaults) error {
	var names []string
	for _, node := range nodes {
		if !slices.Contains(names, node.Machine) {
			names = append(names, node.Machine)
		}
	}
	return cluster.Faults.ChangeGateways(ctx, names, func(current *faultapi.GatewayFaults) { *current = faults })
}

func healNodesAndGateways(ctx context.Context, cluster *testcluster.Cluster, nodes []topology.Node) error {
	return errors.Join(cluster.Faults.HealNodes(ctx, nodes), setGatewayFaults(ctx, cluster, nodes, faultapi.GatewayFaults{}))
}

func TestMain(m *testing.M) {
	logging.Disable() // go-redis logs every failed dial.
	m.Run()
}

func TestFailover(t *testing.T) {
	libraries := findInstalledLibraries(t)
	for name, inject := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			if *measuresRecovery {
				t.Parallel()
			}
			runFailover(t, libraries, inject)
		})
	}
}

func runFailover(t *testing.T, libraries []library, inject nodeFault) {
	options := testcluster.Options{ShardCount: 2}
	if *measuresRecovery {
		options.Profile, options.ReplicaCount = topology.ProfileDefault, 5
	}
	cluster := testcluster.Start(t, options)
	callers := openCallers(t, libraries, cluster, createCards(t, cluster, options.ShardCount))

	leader := []topology.Node{cluster.WaitForLeader(0)}
	stopLoad := startLoad(callers)
	defer stopLoad()
	require.NoError(t, inject(testcluster.NewContext(t), cluster, leader))
	runRounds(callers) // Every library must recover while the fault lasts, first under load.
	stopLoad()

	// The old leader returns, possibly with requests in its socket buffers.
	require.NoError(t, healNodesAndGateways(testcluster.NewContext(t), cluster, leader))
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
