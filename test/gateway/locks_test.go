package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The drivers in testdata use the same values. A limiter's window is an hour.
const (
	lockTTL      = 3 * time.Second
	limiterLimit = 20
)

// maxDriftAllowance is the part of lockTTL that a library may give up for the drift of clocks.
const maxDriftAllowance = 50 * time.Millisecond

// actionFunc runs "consume" of a limiter, or "acquire", "extend" or "release" of a lock. It returns "true", "false" or an error's text.
type actionFunc = func(worker int, action, key string) string

var limiterNames = []string{"rate-limiter-flexible", "rate-limit-redis", "redis_rate"}

func formatOutcome(hasSucceeded bool, err error) string {
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(hasSucceeded)
}

func connectGoLocks(t *testing.T, address string) map[string]actionFunc {
	ctx, client := context.WithoutCancel(t.Context()), redis.NewClient(&redis.Options{Addr: address})
	t.Cleanup(func() { client.Close() })
	var mutexes [workersPerLibrary]*redsync.Mutex
	var locks [workersPerLibrary]*redislock.Lock
	return map[string]actionFunc{
		"redis_rate": func(_ int, _, key string) string {
			result, err := redis_rate.NewLimiter(client).Allow(ctx, key, redis_rate.PerHour(limiterLimit))
			return formatOutcome(err == nil && result.Allowed > 0, err)
		},
		"redsync": func(worker int, action, key string) string {
			switch action {
			case "extend":
				return formatOutcome(mutexes[worker].Extend())
			case "release":
				return formatOutcome(mutexes[worker].Unlock())
			}
			mutexes[worker] = redsync.New(goredis.NewPool(client)).NewMutex(key, redsync.WithExpiry(lockTTL), redsync.WithTimeoutFactor(1))
			err := mutexes[worker].TryLock()
			if _, isTaken := errors.AsType[*redsync.ErrTaken](err); isTaken {
				return "false"
			}
			return formatOutcome(true, err)
		},
		"redislock": func(worker int, action, key string) string {
			switch action {
			case "extend":
				return formatOutcome(true, locks[worker].Refresh(ctx, lockTTL, nil))
			case "release":
				return formatOutcome(true, locks[worker].Release(ctx))
			}
			var err error
			if locks[worker], err = redislock.Obtain(ctx, client, key, lockTTL, nil); errors.Is(err, redislock.ErrNotObtained) {
				return "false"
			}
			return formatOutcome(true, err)
		},
	}
}

// connectLocks returns every limiter and lock. One that is not installed is a skipped subtest, or a failed one if CI=true.
func connectLocks(t *testing.T, address string) map[string]actionFunc {
	libraries, python := connectGoLocks(t, address), cmp.Or(os.Getenv("LEASEKV_TEST_PYTHON"), "python3")
	_, port, _ := net.SplitHostPort(address)
	for _, name := range []string{"rate-limiter-flexible", "rate-limit-redis", "redlock", "redis-semaphore", "redis-py"} {
		probe, command := []string{"test", "-d", "../../examples/clients/node/node_modules/" + name}, []string{"node", "testdata/locks.mjs", name, port}
		if name == "redis-py" {
			probe, command = []string{python, "-c", "import redis"}, []string{python, "-B", "testdata/locks.py", port}
		}
		t.Run(name+" is installed", func(subtest *testing.T) {
			if err := exec.Command(probe[0], probe[1:]...).Run(); err != nil {
				require.NotEqual(subtest, "true", os.Getenv("CI"), "%q: %v", probe, err)
				subtest.Skipf("%q: %v", probe, err)
			}
			call := startDriver(t, command)
			libraries[name] = func(worker int, action, key string) string {
				return fmt.Sprint(call(t.Context(), libraryCall{Worker: worker, Commands: [][]string{{action, key}}})...)
			}
		})
	}
	return libraries
}

// lockHistory is what the workers of one library have been granted.
type lockHistory struct {
	mutex sync.Mutex
	// admittedCounts is indexed by the number of a limiter's key. All but the last key have had a refusal.
	admittedCounts []int
	// holdings are the times during which a worker was entitled to the lock.
	holdings [][2]time.Time
	// lostCount counts the extensions that the store has denied before the expiry.
	lostCount atomic.Int64
}

func (h *lockHistory) countRounds() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.admittedCounts) + len(h.holdings)
}

func (h *lockHistory) useLimiter(run actionFunc, worker int, name string) {
	number := h.countRounds() - 1
	outcome := run(worker, "consume", fmt.Sprint(name, number))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if outcome == "true" {
		h.admittedCounts[number]++
	} else if outcome == "false" && number == len(h.admittedCounts)-1 {
		h.admittedCounts = append(h.admittedCounts, 0)
	}
}

func (h *lockHistory) useLock(run actionFunc, worker int, name string) {
	expiryTime := time.Now().Add(lockTTL)
	if run(worker, "acquire", name) != "true" {
		return
	}
	startTime := time.Now()
	switch outcome := run(worker, "extend", name); {
	case outcome == "true":
		expiryTime = startTime.Add(lockTTL)
	case outcome == "false" && time.Until(expiryTime) > maxDriftAllowance:
		h.lostCount.Add(1)
	case name == "redlock" && startTime.Before(expiryTime):
		// This library releases the lock itself when an extension fails.
		expiryTime = startTime.Add(time.Nanosecond)
	}
	time.Sleep(5 * time.Millisecond)
	endTime := slices.MinFunc([]time.Time{time.Now(), expiryTime}, time.Time.Compare)
	run(worker, "release", name)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if startTime.Before(endTime) {
		h.holdings = append(h.holdings, [2]time.Time{startTime, endTime})
	}
}

func checkWithoutFaults(t *testing.T, name string, run actionFunc) {
	key := name + " without faults"
	if !slices.Contains(limiterNames, name) {
		actual := []string{run(0, "acquire", key), run(1, "acquire", key), run(0, "extend", key), run(0, "release", key), run(1, "acquire", key)}
		require.Equal(t, []string{"true", "false", "true", "true", "true"}, actual, name)
		return
	}
	for count := range limiterLimit + 2 {
		require.Equal(t, fmt.Sprint(count < limiterLimit), run(0, "consume", key), "%s, after %d calls", name, count)
	}
}

func TestLocksHaveOneHolderAndLimitersKeepTheirLimitWhileLeadersFail(t *testing.T) {
	const shardCount = 2
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, Profile: topology.ProfileDefault})
	address := startGateway(t, cluster).address
	testcluster.WaitForValue(t, "OK", func() string { return dialServer(t, address).executeCommand("SCRIPT FLUSH") })
	libraries, histories := connectLocks(t, address), map[string]*lockHistory{}
	for name, run := range libraries {
		checkWithoutFaults(t, name, run)
	}

	var workers sync.WaitGroup
	ctx, stopWorkers := context.WithCancel(t.Context())
	defer stopWorkers()
	for name, run := range libraries {
		histories[name] = &lockHistory{admittedCounts: []int{0}}
		useOnce := histories[name].useLock
		if slices.Contains(limiterNames, name) {
			useOnce = histories[name].useLimiter
		}
		for worker := range workersPerLibrary {
			workers.Go(func() {
				for ctx.Err() == nil {
					useOnce(run, worker, name)
				}
			})
		}
	}
	for index := range 3 * shardCount {
		if shard := index % shardCount; index < shardCount {
			_, err := cluster.Admin.TransferLeadership(testcluster.NewContext(t), shard, raft.None)
			require.NoError(t, err)
		} else {
			require.NoError(t, cluster.Faults.KillNodes(testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(shard)}))
		}
		for name, history := range histories {
			target := history.countRounds() + 2
			testcluster.WaitForValue(t, name+" has progressed: true", func() string { return fmt.Sprint(name, " has progressed: ", history.countRounds() >= target) })
		}
	}
	stopWorkers()
	workers.Wait()

	for name, history := range histories {
		require.LessOrEqual(t, slices.Max(history.admittedCounts), limiterLimit, name)
		require.Zero(t, history.lostCount.Load(), "%s has lost a lock before its expiry", name)
		slices.SortFunc(history.holdings, func(left, right [2]time.Time) int { return left[0].Compare(right[0]) })
		for index := 1; index < len(history.holdings); index++ {
			require.False(t, history.holdings[index][0].Before(history.holdings[index-1][1]), "%s has two holders", name)
		}
	}
}
