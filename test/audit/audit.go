package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// minLoadFraction is the part of the requested rates below which a run is inconclusive.
// Shards are unavailable for much of a run, and a blocked client catches up by at most maxBacklog.
const minLoadFraction = 0.1

type audit struct {
	options
	timing
	directory      string
	logf           func(format string, arguments ...any)
	random         *rand.Rand
	report         *report
	cluster        *cluster
	shards         []shardStatus
	records        []*shardRecord
	reader, writer redisClient
	routeClients   map[route]sender
	requestCount   atomic.Int64
	clients        errgroup.Group
	isProbed       map[readSource]bool
	minorityFaults []minorityFault
	nodeMachines   map[nodeID]string
	loadSpan       span
	backupSpan     span
}

// runAudit always returns a report. An error means that the run was incomplete.
func runAudit(ctx context.Context, o options, logf func(string, ...any)) (*report, error) {
	a := &audit{
		options: o, timing: profiles[o.profile], report: newReport(), random: rand.New(rand.NewPCG(o.seed, 0)),
		isProbed: map[readSource]bool{}, routeClients: map[route]sender{}, nodeMachines: map[nodeID]string{},
		logf: func(format string, arguments ...any) {
			logf("[%.3fs] %s", getInstant().Seconds(), fmt.Sprintf(format, arguments...))
		},
	}
	a.report.optionalPromises = o.listOptionalPromises()
	if o.readMode != leaseReadMode {
		a.effectiveLease = 0
	}
	var err error
	if a.directory, err = os.MkdirTemp(o.tempDirectory, "leasekv-audit-"); err != nil {
		return a.report, err
	}
	if err = a.recordRun(ctx); err == nil && a.backupSpan.end != 0 {
		a.logf("restoring the backup")
		err = a.restoreBackup(ctx)
	}
	err = errors.Join(err, a.checkRecords())
	if err == nil && a.report.hasPassed() {
		return a.report, os.RemoveAll(a.directory)
	}
	a.report.notes = append(a.report.notes, "record, node logs and data: "+a.directory)
	return a.report, errors.Join(err, a.visitRecords(func(r *shardRecord) error { return r.writeFile(a.directory) }))
}

// recordRun starts or opens the cluster, runs the load and the faults, and reads the final state.
func (a *audit) recordRun(ctx context.Context) (err error) {
	if a.binary == "" {
		if a.binary, err = buildBinary(ctx, a.directory, a.defect != ""); err != nil {
			return err
		}
	}
	if a.isExternal() {
		a.cluster, err = openCluster(a.binary, a.configPath)
	} else if a.cluster, err = createCluster(ctx, a.options, filepath.Join(a.directory, "cluster"), a.shardCount); err == nil {
		defer a.cluster.stopSupervisors()
	}
	if err != nil {
		return err
	}
	if a.shards, err = a.cluster.waitUntilHealthy(ctx); err != nil {
		return err
	}
	a.shardCount, a.records = len(a.shards), createRecords(a.shards)
	addresses := getAddresses(a.shards[0].Members, false)
	a.reader, a.writer = a.cluster.newClusterClient(addresses), a.cluster.newClusterClient(addresses)
	defer a.closeRoutes()
	defer a.reader.Close()
	defer a.writer.Close()
	if a.isExternal() {
		if keyCount, err := a.reader.DBSize(ctx).Result(); err != nil || keyCount > 0 {
			return errors.Join(fmt.Errorf("-config %s must name an empty cluster; DBSIZE returned %d", a.configPath, keyCount), err)
		}
	}
	if err := a.visitRecords(func(r *shardRecord) error { return a.createAccounts(ctx, r) }); err != nil {
		return err
	}
	if err := a.runLoadAndFaults(ctx); err != nil {
		return err
	}
	a.logf("reading the final state")
	return a.visitRecords(func(r *shardRecord) error { return a.readFinalState(ctx, r) })
}

func (a *audit) runLoadAndFaults(ctx context.Context) error {
	loadCtx, stopLoad := context.WithCancel(ctx)
	a.loadSpan.start = getInstant()
	err := a.runSuite(ctx, loadCtx)
	a.loadSpan.end = getInstant()
	if a.isExternal() {
		err = errors.Join(err, a.applyFaultLog())
	} else if err != nil {
		// Without this, the writers could not resolve their last requests.
		err = errors.Join(err, a.runCommand(ctx, "fault", "heal"))
	}
	stopLoad()
	return errors.Join(err, a.clients.Wait())
}

// runSuite starts the clients, and runs the faults. The clients stop with loadCtx, and finish their writes within ctx.
func (a *audit) runSuite(ctx, loadCtx context.Context) error {
	g := &group{audit: a, ctx: loadCtx}
	g.runAction(func() error { return a.refreshStatus(loadCtx) })
	g.runAction(func() error { return a.startBasicClients(ctx, loadCtx) })
	if a.suite == machineSuite && a.oldBinary != "" {
		g.runAction(func() error { return a.runOperation(loadCtx, upgradeMachines) })
	}
	g.runAction(func() error { return a.startFeatureClients(ctx, loadCtx) })
	switch {
	case g.err != nil:
		return g.err
	case a.isExternal():
		return a.runExternalOperations(loadCtx)
	case a.suite == machineSuite:
		return a.runMachineScenarios(loadCtx)
	}
	if err := a.runScenarios(loadCtx); err != nil || a.scenario != "" {
		return err
	}
	return a.runOperations(loadCtx)
}

func (a *audit) startClient(run func(*rand.Rand)) {
	random := a.forkRandom()
	a.clients.Go(func() error { run(random); return nil })
}

// startLoad starts the readers and writers of routes.
func (a *audit) startLoad(ctx, loadCtx context.Context, routes ...route) error {
	for _, r := range routes {
		client, err := a.connectRoute(ctx, r)
		if err != nil {
			return err
		}
		readInterval := batchInterval
		if r.isGoClient() {
			readInterval = goReadInterval
		}
		for _, record := range a.records {
			reader, writer := a.newWorker(a.readRate, readInterval), a.newWorker(a.writeRate, batchInterval)
			a.startClient(func(*rand.Rand) { a.runReader(loadCtx, record, readSource{sender: client, route: r}, reader) })
			a.clients.Go(func() error { return a.runWriter(ctx, loadCtx, record, client, writer) })
		}
	}
	return nil
}

// startBasicClients starts the clients that also work before an upgrade.
func (a *audit) startBasicClients(ctx, loadCtx context.Context) error {
	if err := a.startLoad(ctx, loadCtx, redisRoute, goRoute, goNodeRoute); err != nil {
		return err
	}
	client := a.routeClients[goRoute]
	for _, record := range a.records {
		a.startClient(func(random *rand.Rand) {
			a.runSequences(ctx, loadCtx, record, a.newRouter(record, random, false), random)
		})
		a.startClient(func(random *rand.Rand) { a.runSequences(ctx, loadCtx, record, client, random) })
		a.startClient(func(random *rand.Rand) { a.runReadChains(loadCtx, record, random) })
		a.startClient(func(random *rand.Rand) { a.runAtomicWriter(loadCtx, record, random) })
		a.startClient(func(*rand.Rand) { a.runAtomicReader(loadCtx, record) })
		a.startClient(func(random *rand.Rand) { a.runExpiries(loadCtx, record, random) })
		a.startClient(func(random *rand.Rand) { a.runScans(loadCtx, record, random) })
	}
	return nil
}

// startFeatureClients starts the clients that need endpoints or feature version 3.
func (a *audit) startFeatureClients(ctx, loadCtx context.Context) error {
	err := errors.Join(a.startLoad(ctx, loadCtx, redisEndpointRoute, rueidisEndpointRoute),
		a.visitRecords(func(r *shardRecord) error { return a.createTotals(ctx, r) }))
	if err != nil {
		return err
	}
	for _, record := range a.records {
		a.startClient(func(random *rand.Rand) {
			a.runSequences(ctx, loadCtx, record, a.newRouter(record, random, true), random)
		})
		for r := range route(loadRouteCount) {
			source, random := readSource{sender: a.routeClients[r], route: r}, a.forkRandom()
			a.clients.Go(func() error { return a.runPayments(ctx, loadCtx, record, source, random) })
			a.startClient(func(*rand.Rand) { a.runTotalsReader(loadCtx, record, source) })
		}
	}
	return nil
}

// forkRandom returns a generator for another goroutine.
func (a *audit) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(a.seed, a.random.Uint64())) }

// runScenarios runs rounds in which each shard gets one scenario, until the duration has passed and all have run.
func (a *audit) runScenarios(ctx context.Context) error {
	selected := selectScenarios(scenarios, a.scenario)
	for offset := 0; offset < len(selected) || getInstant() < a.loadSpan.start+a.duration; offset += a.shardCount {
		assignments := make([][]shardStatus, len(selected))
		for i, shard := range a.shards {
			index := (offset + i) % len(selected)
			assignments[index] = append(assignments[index], shard)
		}
		var round errgroup.Group
		for i, shards := range assignments {
			if len(shards) > 0 {
				g := a.newGroup(ctx, shards)
				round.Go(func() error { return g.runScenario(selected[i]) })
			}
		}
		if err := round.Wait(); err != nil {
			return err
		}
		if err := a.refreshStatus(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *group) runScenario(s scenario) error {
	g.logf("scenario %s on shards %s", s.name, g.formatShards())
	g.waitForDebits()
	s.run(g)
	g.injectFault(allRoles, "heal")
	g.waitForDebits()
	if g.err != nil {
		return fmt.Errorf("scenario %s: %w", s.name, g.err)
	}
	return nil
}

// newGroup orders the nodes of each shard by role, with the followers shuffled.
func (a *audit) newGroup(ctx context.Context, shards []shardStatus) *group {
	g := &group{audit: a, ctx: ctx, nodes: map[*shardRecord][]nodeID{}}
	for _, shard := range shards {
		nodes := []nodeID{shard.Leader}
		for _, i := range a.random.Perm(len(shard.Members)) {
			if id := shard.Members[i].ID; id != shard.Leader {
				nodes = append(nodes, id)
			}
		}
		g.nodes[a.records[shard.Shard]] = nodes
	}
	return g
}

// refreshStatus waits for a healthy cluster, and then probes exactly its current members.
func (a *audit) refreshStatus(ctx context.Context) error {
	shards, err := a.cluster.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	endpoints, err := a.cluster.readEndpoints()
	a.shards = shards
	for _, shard := range shards {
		for i, member := range shard.Members {
			shard.Members[i].endpointAddress = endpoints[member.Machine]
		}
		record := a.records[shard.Shard]
		record.updateLocked(func() { record.members = shard.Members })
		for _, member := range shard.Members {
			a.nodeMachines[member.ID] = member.Machine
			if divergences := member.Status.Replica.Divergences; len(divergences) > 0 {
				a.report.addViolation(promiseMaintenance, "shard %d: replicas differ: %s", shard.Shard, divergences)
			}
			a.startProbes(ctx, record, member)
		}
	}
	return err
}

func (a *audit) runCommand(ctx context.Context, arguments ...string) error {
	start := getInstant()
	_, err := a.cluster.runCommand(ctx, arguments...)
	a.logf("%.100s (%v)", strings.Join(arguments, " "), (getInstant() - start).Round(time.Millisecond))
	return err
}

// visitRecords calls visit for all shards concurrently.
func (a *audit) visitRecords(visit func(*shardRecord) error) error {
	var visitors errgroup.Group
	for _, record := range a.records {
		visitors.Go(func() error { return visit(record) })
	}
	return visitors.Wait()
}

func (a *audit) checkRecords() error {
	if a.loadSpan.end == 0 {
		return nil
	}
	var mutex sync.Mutex
	var readCount, debitCount int
	var longestGap time.Duration
	var routeReadCounts [routeCount]int
	err := a.visitRecords(func(record *shardRecord) error {
		shardReadCount := checkAccounts(record, a.report)
		checkExclusions(record, a.report)
		gap := checkResumption(record, a.loadSpan, a.scaleTimeout(resumeTimeoutCount), a.report)
		mutex.Lock()
		defer mutex.Unlock()
		for _, batch := range record.reads {
			routeReadCounts[batch.route] += len(batch.observations)
		}
		readCount, debitCount, longestGap = readCount+shardReadCount, debitCount+len(record.debits), max(longestGap, gap)
		return nil
	})
	for _, fault := range a.minorityFaults {
		checkAvailability(a.records, fault, a.report)
	}
	for r, count := range routeReadCounts {
		if a.report.notes = append(a.report.notes, fmt.Sprintf("reads by %v: %d", route(r), count)); count == 0 {
			err = errors.Join(err, fmt.Errorf("no read by %v was answered", route(r)))
		}
	}
	seconds := (a.loadSpan.end - a.loadSpan.start).Seconds()
	readRate, writeRate := float64(readCount)/seconds, float64(debitCount)/seconds
	a.report.notes = append(a.report.notes, fmt.Sprintf("%.0f s of load: %.0f reads/s and %.0f debits/s answered; longest time with a majority but no leader %v",
		seconds, readRate, writeRate, longestGap.Round(time.Millisecond)))
	if readRate < minLoadFraction*float64(a.readRate) || writeRate < minLoadFraction*float64(a.writeRate) {
		return fmt.Errorf("the answered load is below %v of -read-rate %d or -write-rate %d", minLoadFraction, a.readRate, a.writeRate)
	}
	return err
}
