package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// workload sends random pipelines of reads and writes. Each connection has keys of its own, so it can predict each
// reply, and notices a request that is lost, repeated or reordered.
type workload struct {
	t           *testing.T
	roundCounts []atomic.Int64
	isStopped   atomic.Bool
	workers     sync.WaitGroup
}

// startWorkload omits the writes without a request ID unless usesIncrements is set.
func startWorkload(t *testing.T, usesIncrements bool, dial func() *connection) *workload {
	w := &workload{t: t, roundCounts: make([]atomic.Int64, 4)}
	for index := range w.roundCounts {
		c := dial()
		c.runScript(fmt.Sprintf("SET {a}%d 0 => OK\nSET {b}%[1]d 0 => OK\nSET {b}%[1]d+ 0 => OK", index))
		w.workers.Go(func() { w.runWorker(index, c, usesIncrements) })
	}
	t.Cleanup(w.stopWorkers)
	return w
}

func (w *workload) runWorker(index int, c *connection, usesIncrements bool) {
	random, balances := rand.New(rand.NewPCG(1, uint64(index))), map[string]int{}
	for !w.isStopped.Load() {
		var commands, expectedReplies []string
		for range 1 + random.IntN(8) {
			key, kind := fmt.Sprintf([]string{"{a}%d", "{b}%d", "{b}%d+"}[random.IntN(3)], index), random.IntN(3)
			for range 1 + random.IntN(5) {
				command, reply := predictCommand(balances, key, kind, usesIncrements)
				commands, expectedReplies = append(commands, command), append(expectedReplies, reply)
			}
		}
		c.sendCommands(commands...)
		for position, expected := range expectedReplies {
			if actual := c.readReply(); actual != expected {
				w.t.Errorf("expected %s, actual %s, for request %d of %q", expected, actual, position, commands)
				return
			}
		}
		w.roundCounts[index].Add(1)
	}
}

// predictCommand returns a read if kind is 0, and otherwise a write, which it applies to balances.
func predictCommand(balances map[string]int, key string, kind int, usesIncrements bool) (command, expectedReply string) {
	if kind == 0 {
		return "GET " + key, strconv.Itoa(balances[key])
	}
	if balances[key]++; kind == 1 && usesIncrements {
		return "INCR " + key, strconv.Itoa(balances[key])
	}
	return fmt.Sprintf("CREDIT %s 1 id%d", key, balances[key]), fmt.Sprintf("[1 %d]", balances[key])
}

// waitForProgress returns once each connection has completed a pipeline that it began after the call.
func (w *workload) waitForProgress() {
	for index := range w.roundCounts {
		expectedCount := w.roundCounts[index].Load() + 2
		testcluster.WaitForValue(w.t, "true", func() string {
			return strconv.FormatBool(w.t.Failed() || w.roundCounts[index].Load() >= expectedCount)
		})
	}
}

func (w *workload) stopWorkers() {
	w.isStopped.Store(true)
	w.workers.Wait()
}
