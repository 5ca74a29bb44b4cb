package main

import (
	"errors"
	"path/filepath"

	"github.com/redis/go-redis/v9"
)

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

// checkRoles expects that a read-only user reads, but neither writes nor takes a backup, and loses access with its removal.
func checkRoles(g *group) {
	const user = "audit-reader"
	if g.runStep("user", "add", user, "read-only"); g.err != nil {
		return
	}
	userCluster := *g.cluster
	userCluster.user = user
	if g.err = userCluster.loadCredentials(); g.err != nil {
		return
	}
	client, key := userCluster.newClusterClient(g.shards), g.records[0].keys[0]
	defer client.Close()
	if g.err = waitUntil(g.ctx, "a read by "+user, func() bool { return client.Get(g.ctx, key).Err() == nil }); g.err != nil {
		return
	}
	// The checks of the account would also report a write that is refused but executed.
	for _, request := range [][]any{{"SET", key, 0}, {"DEL", key}, {"EXPIRE", key, 0}, {"DEBIT", key, 1, user}, {"FCALL", "credit", 1, key, 1, user}} {
		g.err = errors.Join(g.err, g.resolveRequests(g.ctx, newRedisSender(clusterPath, client), [][]any{request}, func(_ int, reply *redis.Cmd) {
			if g.report.addEvidence(promiseAccess, 1); formatReply(reply) != "NOPERM" {
				g.report.addViolation(promiseAccess, "expected NOPERM for a read-only user, actual %v", reply)
			}
		}))
	}
	if _, err := userCluster.runCommand(g.ctx, "backup", "--output", filepath.Join(g.directory, "forbidden")); err == nil {
		g.report.addViolation(promiseAccess, "a read-only user took a backup")
	}
	if g.runStep("user", "remove", user); g.err == nil {
		g.err = waitUntil(g.ctx, "the refusal of a removed user", func() bool { return formatReply(client.Do(g.ctx, "GET", key)) == "WRONGPASS" })
	}
}
