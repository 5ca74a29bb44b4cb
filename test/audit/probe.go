package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// readSource is a client with what the record says about its reads. node is 0 if the client chooses the node.
type readSource struct {
	sender
	route route
	node  nodeID
}

// probe reads the most frequently written account from one node, whatever its role, or from that node's endpoint.
type probe struct {
	readSource
	isAnswered atomic.Bool
}

// startProbes probes a member until ctx ends, even if it is removed before.
func (a *audit) startProbes(ctx context.Context, record *shardRecord, member memberStatus) {
	for r, address := range map[route]string{nodeProbeRoute: member.Address, readOnlyProbeRoute: member.Address, endpointProbeRoute: member.endpointAddress} {
		key := readSource{route: r, node: member.ID}
		if address == "" || a.isProbed[key] {
			continue
		}
		a.isProbed[key] = true
		nodeOptions := a.cluster.getNodeOptions(address)
		if r == readOnlyProbeRoute {
			nodeOptions.OnConnect = func(ctx context.Context, connection *redis.Conn) error { return connection.ReadOnly(ctx).Err() }
		}
		p := &probe{readSource: readSource{redisClient{redis.NewClient(nodeOptions)}, r, member.ID}}
		record.updateLocked(func() { record.probes = append(record.probes, p) })
		a.clients.Go(func() error { return a.runProbe(ctx, record, p) })
	}
}

// runProbe also debits the account at a node that begins to answer, so that a predecessor that still answers is stale.
func (a *audit) runProbe(ctx context.Context, record *shardRecord, p *probe) error {
	defer p.Close()
	for {
		start, interval := getInstant(), a.scaleTimeout(0.02)
		isAnswered := a.readAccounts(ctx, p.readSource, record, []int32{0})
		wasAnswered := p.isAnswered.Swap(isAnswered)
		if isAnswered && p.route != readOnlyProbeRoute {
			interval = 10 * time.Millisecond
		}
		if isAnswered && p.route == nodeProbeRoute {
			if !wasAnswered {
				a.clients.Go(func() error { return a.debitAtNode(context.WithoutCancel(ctx), p, record) })
			}
			// INFO follows the answer, so that a read which waited for an election counts too.
			if text, _ := p.sendPipeline(ctx, [][]any{{"INFO", "replication"}})[0].Text(); strings.Contains(text, "raft_role:leader\r") {
				read := leaderRead{span{start, getInstant()}, p.node}
				record.updateLocked(func() { record.leaderReads = append(record.leaderReads, read) })
			}
		}
		if !sleepFor(ctx, interval) {
			return nil
		}
	}
}

// runReadChains reads from one replica or endpoint after another while a debit commits, and once more afterwards.
// They learn of the commit within about a millisecond of each other, which independent probes would rarely resolve.
func (a *audit) runReadChains(ctx context.Context, record *shardRecord, random *rand.Rand) {
	const maxChainLength = 30
	for sleepFor(ctx, 2*pollInterval) {
		var probes []*probe
		record.updateLocked(func() { probes = slices.Clone(record.probes) })
		if probes = slices.DeleteFunc(probes, func(p *probe) bool { return !p.isAnswered.Load() }); len(probes) == 0 {
			continue
		}
		debitCtx, endDebit := context.WithCancel(ctx)
		a.clients.Go(func() error {
			defer endDebit()
			return a.debitAtNode(context.WithoutCancel(ctx), a.writer, record)
		})
		for length, isLast := 0, false; length < maxChainLength && !isLast; length++ {
			isLast = debitCtx.Err() != nil
			a.readAccounts(ctx, probes[random.IntN(len(probes))].readSource, record, []int32{0})
		}
		<-debitCtx.Done()
	}
}

// debitAtNode sends the first attempt of one debit through client, and any others through the cluster client.
func (a *audit) debitAtNode(ctx context.Context, client sender, record *shardRecord) error {
	d := debit{span: span{start: getInstant()}, requestNumber: a.requestCount.Add(1)}
	requests := [][]any{record.buildDebitRequest(d)}
	reply := client.sendPipeline(ctx, requests)[0]
	if reply.Err() != nil {
		if err := a.resolveRequests(ctx, a.writer, requests, func(_ int, final *redis.Cmd) { reply = final }); err != nil {
			return err
		}
	}
	d.end = getInstant()
	var err error
	if d.version, err = parseDebit(reply); err == nil {
		record.updateLocked(func() { record.debits = append(record.debits, d) })
	}
	return err
}
