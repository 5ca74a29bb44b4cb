package main

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// This file has the events that move slots.

// runPlan repeats a command that a fault has made fail, as the documentation advises.
func (g *group) runPlan(arguments ...string) {
	const planTimeout = 3 * settleTimeout
	for deadline := time.Now().Add(planTimeout); g.err == nil; {
		err := g.runCommand(g.ctx, append(arguments, "--timeout", planTimeout.String())...)
		if err == nil {
			return
		}
		if g.logf("repeating after: %s", strings.TrimSpace(err.Error())); time.Now().After(deadline) || !sleepFor(g.ctx, time.Second) {
			g.err = err
		}
	}
}

// runResize leaves the feed of an emptied shard readable for longer than the faults can delay a consumer.
func (g *group) runResize(shardCount int) {
	g.moveCount.Add(1)
	g.runPlan("shard", "resize", strconv.Itoa(shardCount), "--retire-after", (holdTimeout + g.scaleTimeout(1)).String())
}

func (g *group) resizeCluster(shardCount int) {
	g.runWithRandomFaults(func() { g.runResize(shardCount) })
}

// cutPowerDuringResize kills all machines once a resize has moved its first slots, and drops what was not synced.
func cutPowerDuringResize(g *group) {
	shardCount := g.shardCount
	if g.clientSet.store.CountShards() == shardCount {
		shardCount++
	}
	g.runStep("fault", "disk", "--drop-unsynced", "--all")
	isDone, planGroup := make(chan error), g.newGroup(g.ctx, nil)
	earlierSlots, _ := g.cluster.runCommand(g.ctx, "shard", "list")
	go func() { planGroup.runResize(shardCount); isDone <- planGroup.err }()
	if g.err == nil {
		g.err = waitUntil(g.ctx, "a moved slot", func() bool {
			slots, err := g.cluster.runCommand(g.ctx, "shard", "list")
			return err == nil && getFirstSlotCounts(slots, len(g.shards)) != getFirstSlotCounts(earlierSlots, len(g.shards))
		})
	}
	start := getInstant()
	g.restartMachines(0, g.machines...)
	for _, record := range g.records {
		record.outages = append(record.outages, span{start, getInstant()})
	}
	g.err = errors.Join(g.err, <-isDone)
	g.waitUntilSettled()
	g.runStep("fault", "heal")
}

// getFirstSlotCounts returns the column SLOTS of the first shardCount rows of leasekv shard list.
func getFirstSlotCounts(table []byte, shardCount int) (counts string) {
	const slotsColumn = 3
	for i, line := range strings.Split(string(table), "\n") {
		if fields := strings.Fields(line); i <= shardCount && len(fields) > slotsColumn {
			counts += fields[slotsColumn] + " "
		}
	}
	return counts
}

// moveHotKeys moves the slots of the busiest keys of the first records among the shards, count times.
func (g *group) moveHotKeys(count int) {
	shardCount := g.clientSet.store.CountShards()
	for range count {
		var slots []string
		for _, record := range g.records[:min(len(g.records), maxTargetCount)] {
			for _, key := range []string{record.keys[0], record.keys[1], record.keys[2], record.keys[longIDAccount]} {
				slots = append(slots, strconv.Itoa(computeSlot(key)))
			}
		}
		g.moveCount.Add(1)
		g.runPlan("shard", "move", "--slots", strings.Join(slots, ","), "--to", strconv.Itoa(g.random.IntN(shardCount)))
	}
}

// runDuringMoves calls run while hot keys move.
func (g *group) runDuringMoves(run func()) {
	isDone, planGroup := make(chan error), g.newGroup(g.ctx, nil)
	go func() { planGroup.moveHotKeys(2); isDone <- planGroup.err }()
	sleepFor(g.ctx, 700*time.Millisecond)
	run()
	g.err = errors.Join(g.err, <-isDone)
}

// wipeMachine starts a machine on an empty data directory, so that its nodes install snapshots of shards that are in a move.
func wipeMachine(g *group) {
	m := g.selectMachine()
	g.runDuringMoves(func() {
		m.killMachine()
		g.err = os.RemoveAll(filepath.Join(m.directory, m.name))
		g.startMachines(m)
	})
}

// takeBackupDuringMoves repeats a backup that lacks a slot, as its error advises.
func takeBackupDuringMoves(g *group) {
	g.runDuringMoves(func() {
		g.err = waitUntil(g.ctx, "a complete backup", func() bool {
			g.backupSpan.start = getInstant()
			err := errors.Join(os.RemoveAll(g.getBackupDirectory()), g.runCommand(g.ctx, "backup", "--output", g.getBackupDirectory()))
			if g.backupSpan.end = getInstant(); err != nil {
				g.logf("repeating after: %v", err)
			}
			return err == nil
		})
	})
}
