package main

import (
	"context"
	"errors"
	"math/rand/v2"
)

// All clients stop with loadCtx, and finish their writes within ctx.

func (a *audit) startClient(run func(*rand.Rand)) {
	a.startWriter(func(random *rand.Rand) error { run(random); return nil })
}

func (a *audit) startWriter(run func(*rand.Rand) error) {
	random := a.forkRandom()
	a.clients.Go(func() error { return run(random) })
}

// startBasicClients starts the clients of one shard that need only the commands of 0.3.0.
func (a *audit) startBasicClients(ctx, loadCtx context.Context, record *shardRecord) {
	for _, p := range loadPaths {
		a.progress.recordAnswer(loadClient{record.index, p, readerKind}, span{})
		a.progress.recordAnswer(loadClient{record.index, p, writerKind}, span{})
		a.startClient(func(random *rand.Rand) { a.runReader(loadCtx, record, a.newWorker(random, a.readRate), p) })
		a.startWriter(func(random *rand.Rand) error {
			return a.runWriter(ctx, loadCtx, record, a.newWorker(random, a.writeRate), p)
		})
	}
	a.startClient(func(random *rand.Rand) { a.runReplicaReader(loadCtx, record, random) })
	a.startClient(func(random *rand.Rand) { a.runAtomicWriter(loadCtx, record, random) })
	a.startClient(func(*rand.Rand) { a.runAtomicReader(loadCtx, record) })
	a.startClient(func(random *rand.Rand) { a.runExpiries(loadCtx, record, random) })
	if a.part == shardsPart {
		a.startClient(func(random *rand.Rand) { a.runScans(loadCtx, record, random) })
	}
}

// startFeatureClients starts the clients that need gateways or feature version 4.
func (a *audit) startFeatureClients(ctx, loadCtx context.Context) error {
	if len(*a.gatewayAddresses.Load()) == 0 {
		return errors.New("the cluster has no gateway; set gateway_port")
	}
	if err := a.startFeedConsumers(ctx); err != nil {
		return err
	}
	payers := map[*shardRecord]*payer{}
	for _, record := range a.records {
		payers[record] = a.newPayer(record, a.forkRandom())
	}
	if err := a.visitRecords(func(r *shardRecord) error { return payers[r].createCards(ctx) }); err != nil {
		return err
	}
	for _, record := range a.records {
		for range 2 {
			a.startWriter(func(random *rand.Rand) error { return a.newPayer(record, random).runPayments(ctx, loadCtx) })
		}
		a.startClient(func(random *rand.Rand) { a.runLedgerReader(loadCtx, record.ledger, random) })
		a.startWriter(func(random *rand.Rand) error { return a.runOrderedWriter(ctx, loadCtx, record, random) })
		a.startClient(func(random *rand.Rand) { a.runSequences(ctx, loadCtx, record, random) })
		a.startClient(func(random *rand.Rand) { a.runCounterBursts(ctx, loadCtx, record.counter, random) })
	}
	a.startClient(func(random *rand.Rand) { a.runKeyCounts(loadCtx, random) })
	a.startClient(func(random *rand.Rand) { a.runClusterScans(loadCtx, random) })
	return a.startRuledClients(ctx, loadCtx)
}
