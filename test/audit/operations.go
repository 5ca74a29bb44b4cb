package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/redis/go-redis/v9"
)

// runOperations runs the steps that involve the whole cluster, one after another.
func (a *audit) runOperations(ctx context.Context) error {
	for _, run := range []func(*group){checkAccess, cutMachine, takeBackup, replaceMachine, restartAll, cutPower} {
		g := a.newGroup(ctx, a.shards)
		run(g)
		g.waitForDebits()
		if g.err != nil {
			return g.err
		}
		if err := a.refreshStatus(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *group) runStep(arguments ...string) {
	if g.err == nil {
		g.err = g.runCommand(g.ctx, arguments...)
	}
}

// checkAccess expects that no node of shard 0 returns a value without TLS or without the secret.
func checkAccess(g *group) {
	for _, member := range g.shards[0].Members {
		for description, weaken := range map[string]func(*redis.Options){
			"TLS":              func(o *redis.Options) { o.TLSConfig = nil },
			"a secret":         func(o *redis.Options) { o.Username, o.Password = "", "" },
			"the right secret": func(o *redis.Options) { o.Password = "wrong" },
		} {
			nodeOptions := g.cluster.getNodeOptions(member.Address)
			weaken(nodeOptions)
			client := redis.NewClient(nodeOptions)
			err := client.Get(g.ctx, g.records[0].keys[0]).Err()
			client.Close()
			g.report.addEvidence(promiseAccess, 1)
			if class, _ := classifyError(err, false); err == nil || class == "MOVED" {
				g.report.addViolation(promiseAccess, "node %d executed a GET without %s", member.ID, description)
			}
		}
	}
}

func cutMachine(g *group) {
	g.runStep("fault", "isolate", "--machine", "m1")
	start := getInstant()
	g.sleepTimeouts(1.3)
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			if record := g.records[shard.Shard]; member.Machine == "m1" {
				record.exclusions = append(record.exclusions,
					exclusion{span{start, getInstant()}, []nodeID{member.ID}, g.effectiveLease, promiseRefusal})
			}
		}
	}
	g.runStep("fault", "heal")
}

// runDuringCrash runs a command, and kills the nodes of machine shortly after its start.
func (g *group) runDuringCrash(machine string, delay time.Duration, arguments ...string) error {
	result := make(chan error)
	go func() { result <- g.runCommand(g.ctx, arguments...) }()
	sleepFor(g.ctx, delay)
	g.runStep("fault", "kill", "--machine", machine)
	return <-result
}

func (a *audit) getBackupDirectory() string { return filepath.Join(a.directory, "backup") }

func takeBackup(g *group) {
	g.backupSpan.start = getInstant()
	err := g.runDuringCrash("m3", 0, "backup", "--output", g.getBackupDirectory())
	g.backupSpan.end = getInstant()
	g.err = errors.Join(g.err, err)
}

// replaceMachine moves all nodes of m2 to a new machine. As documented, an interrupted move is run again.
func replaceMachine(g *group) {
	move := []string{"member", "move", "--from", "m2", "m6=127.0.0.1", "--parallel", "32", "--timeout", settleTimeout.String()}
	if err := g.runDuringCrash("m4", 500*time.Millisecond, move...); err != nil {
		g.logf("repeating the interrupted move: %v", err)
		g.waitForDebits()
		g.runStep(move...)
	}
	if g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	g.checkMembers(func(shard shardStatus, member memberStatus) bool {
		return member.Machine != "m2" && len(shard.Members) == replicaCount
	}, "expected 5 members, none on m2")
}

func restartAll(g *group) {
	oldProcesses := map[nodeID]int{}
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			oldProcesses[member.ID] = member.Status.ProcessID
		}
	}
	if g.runStep("restart", "--all", "--timeout", (2 * settleTimeout).String()); g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	g.checkMembers(func(_ shardStatus, member memberStatus) bool {
		return member.Status.ProcessID != oldProcesses[member.ID]
	}, "expected a new process after restart --all")
}

func (g *group) checkMembers(isExpected func(shardStatus, memberStatus) bool, expectation string) {
	if g.err != nil {
		return
	}
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			g.report.addEvidence(promiseMaintenance, 1)
			if !isExpected(shard, member) {
				g.report.addViolation(promiseMaintenance, "shard %d, node %d: %s", shard.Shard, member.ID, expectation)
			}
		}
	}
}

// cutPower kills every node with writes in flight, and drops what was not synced.
func cutPower(g *group) {
	g.injectFault(allRoles, "disk", "--drop-unsynced")
	g.waitForDebits()
	start := getInstant()
	g.injectFault(allRoles, "kill", "--hold")
	g.endOutage(start)
}
