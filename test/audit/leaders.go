package main

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// These events aim at the moments in which a machine's service has committed writes that their leader has not applied.
const maxTargetCount = 4

// visitTargets calls visit concurrently for the first records, with the process that leads the shard of the same index.
func (g *group) visitTargets(visit func(record *shardRecord, leader []*os.Process, random *rand.Rand) error) {
	var visitors errgroup.Group
	for i, shard := range g.shards[:min(maxTargetCount, len(g.shards), len(g.records))] {
		var leader []*os.Process
		for _, member := range shard.Members {
			if member.ID == shard.Leader {
				process, _ := os.FindProcess(member.Status.ProcessID) // It does not fail on Linux.
				leader = append(leader, process)
			}
		}
		random := g.forkRandom()
		visitors.Go(func() error { return visit(g.records[i], leader, random) })
	}
	g.err = visitors.Wait()
}

// pauseLeaders sends a debit while a leader is paused, reads from a follower, and then on every other path.
func pauseLeaders(g *group) {
	const pauseCount, pauseInterval = 50, 100 * time.Millisecond
	g.visitTargets(func(record *shardRecord, leader []*os.Process, random *rand.Rand) error {
		for i := 0; i < pauseCount && sleepFor(g.ctx, pauseInterval); i++ {
			var requests errgroup.Group
			writerRandom, readerRandom := deriveRandom(random), deriveRandom(random)
			signalProcesses(leader, syscall.SIGSTOP)
			requests.Go(func() error {
				return g.writeBatch(g.ctx, g.clientSet.newWriter([]path{gatewayPath, goClientPath}[i%2], writerRandom), record, writerRandom, []int32{0})
			})
			requests.Go(func() error {
				sleepFor(g.ctx, 10*time.Millisecond)
				g.readAccounts(g.ctx, g.clientSet.newReader(replicaPath, readerRandom), record, []int32{0})
				var readers sync.WaitGroup
				for _, p := range loadPaths {
					s := g.clientSet.newReader(p, deriveRandom(readerRandom))
					readers.Go(func() { g.readAccounts(g.ctx, s, record, []int32{0}) })
				}
				readers.Wait()
				return nil
			})
			sleepFor(g.ctx, 30*time.Millisecond)
			signalProcesses(leader, syscall.SIGCONT)
			if err := requests.Wait(); err != nil {
				return err
			}
		}
		return nil
	})
}

// overflowServices sends pipelines that exceed the queue of a service, which returns a part of them to the gateway.
func overflowServices(g *group) {
	const burstCount, burstSize = 10, 3000
	g.visitTargets(func(record *shardRecord, _ []*os.Process, random *rand.Rand) (err error) {
		for i := 0; i < burstCount && err == nil && sleepFor(g.ctx, 3*pollInterval); i++ {
			gateway := g.clientSet.newWriter(gatewayPath, random)
			// The first batch makes the gateway open its channel to the service.
			for _, size := range []int{1, 1, burstSize} {
				if err == nil && sleepFor(g.ctx, pollInterval) {
					err = g.writeOrderedBatch(g.ctx, gateway, record, random, longIDAccount, size)
				}
			}
		}
		return err
	})
}
