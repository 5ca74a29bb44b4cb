package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// minLoadFraction is the part of the requested rates below which a run is inconclusive.
// Shards are unavailable for much of a run, and a blocked client does not catch up.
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
	reader, writer *redis.ClusterClient
	requestCount   atomic.Int64
	clients        errgroup.Group
	probeCancels   map[nodeID]context.CancelFunc
	nodeMachines   map[nodeID]string
	loadSpan       span
	backupSpan     span
}

// runAudit always returns a report. An error means that the run was incomplete.
func runAudit(ctx context.Context, o options, logf func(string, ...any)) (*report, error) {
	a := &audit{
		options: o, timing: profiles[o.profile], report: newReport(), random: rand.New(rand.NewPCG(o.seed, 0)),
		probeCancels: map[nodeID]context.CancelFunc{}, nodeMachines: map[nodeID]string{},
		logf: func(format string, arguments ...any) {
			logf("[%.3fs] %s", getInstant().Seconds(), fmt.Sprintf(format, arguments...))
		},
	}
	a.report.isPartial = o.scenario != ""
	if o.readMode == quorumReadMode {
		a.effectiveLease = 0
	}
	err := o.validate()
	if err == nil {
		a.directory, err = os.MkdirTemp(o.tempDirectory, "leasekv-audit-")
	}
	if err != nil {
		return a.report, err
	}
	if err = a.recordRun(ctx); err == nil && !a.report.isPartial {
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

// startCluster starts a local cluster, with the defect if there is one.
func (a *audit) startCluster(ctx context.Context) (err error) {
	a.cluster, err = createCluster(ctx, a.options, filepath.Join(a.directory, "cluster"), a.shardCount)
	if err != nil || a.defect == "" {
		return err
	}
	// Some defects prevent the initialization, so the defect is planted by a restart.
	a.cluster.stopSupervisor()
	return a.cluster.startSupervisor(ctx, []string{"LEASEKV_DEFECT=" + a.defect})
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
	} else if err = a.startCluster(ctx); err == nil {
		defer a.cluster.stopSupervisor()
	}
	if err != nil {
		return err
	}
	if a.shards, err = a.cluster.waitUntilHealthy(ctx); err != nil {
		return err
	}
	a.shardCount, a.records = len(a.shards), createRecords(a.shards)
	a.reader, a.writer = a.cluster.newClusterClient(a.shards), a.cluster.newClusterClient(a.shards)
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
	for _, record := range a.records {
		a.startClients(ctx, loadCtx, record)
	}
	var err error
	if a.isExternal() {
		err = a.runExternalOperations(loadCtx)
	} else if err = a.runScenarios(loadCtx); err == nil && !a.report.isPartial {
		err = a.runOperations(loadCtx)
	}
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

// startClients starts the clients of one shard. They stop with loadCtx, and finish their writes within ctx.
func (a *audit) startClients(ctx, loadCtx context.Context, record *shardRecord) {
	startClient := func(run func(*rand.Rand)) {
		random := a.forkRandom()
		a.clients.Go(func() error { run(random); return nil })
	}
	for range workerCount {
		startClient(func(random *rand.Rand) { a.runReader(loadCtx, record, a.newWorker(random, a.readRate)) })
		writer := a.newWorker(a.forkRandom(), a.writeRate)
		a.clients.Go(func() error { return a.runWriter(ctx, loadCtx, record, writer) })
	}
	startClient(func(random *rand.Rand) { a.runSequences(ctx, loadCtx, record, random) })
	startClient(func(random *rand.Rand) { a.runAtomicWriter(loadCtx, record, random) })
	startClient(func(*rand.Rand) { a.runAtomicReader(loadCtx, record) })
	startClient(func(random *rand.Rand) { a.runExpiries(loadCtx, record, random) })
	startClient(func(random *rand.Rand) { a.runScans(loadCtx, record, random) })
}

// forkRandom returns a generator for another goroutine.
func (a *audit) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(a.seed, a.random.Uint64())) }

// runScenarios runs rounds in which each shard gets one scenario, until the duration has passed and all have run.
func (a *audit) runScenarios(ctx context.Context) error {
	selected := selectScenarios(a.scenario)
	if err := a.refreshStatus(ctx); err != nil {
		return err
	}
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
	var indexes []int
	for record := range g.nodes {
		indexes = append(indexes, record.index)
	}
	slices.Sort(indexes)
	g.logf("scenario %s on shards %v", s.name, indexes)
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
	a.shards = shards
	isMember := map[nodeID]bool{}
	for _, shard := range shards {
		record := a.records[shard.Shard]
		record.updateLocked(func() { record.members = shard.Members })
		for _, member := range shard.Members {
			a.nodeMachines[member.ID] = member.Machine
			if divergences := member.Status.Replica.Divergences; len(divergences) > 0 {
				a.report.addViolation(promiseMaintenance, "shard %d: replicas differ: %s", shard.Shard, divergences)
			}
			if isMember[member.ID] = true; a.probeCancels[member.ID] == nil {
				probeCtx, cancel := context.WithCancel(ctx)
				a.probeCancels[member.ID] = cancel
				a.clients.Go(func() error { return a.runProbe(probeCtx, record, member) })
			}
		}
	}
	for node, cancel := range a.probeCancels {
		if !isMember[node] {
			cancel()
		}
	}
	return nil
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
	err := a.visitRecords(func(record *shardRecord) error {
		shardReadCount := checkAccounts(record, a.report)
		checkExclusions(record, a.report)
		gap := checkResumption(record, a.loadSpan, a.scaleTimeout(a.resumeTimeoutCount), a.report)
		if a.readMode == leaseReadMode {
			checkLeaseResumption(record, a.loadSpan, a.scaleTimeout(a.resumeTimeoutCount), a.report)
		}
		mutex.Lock()
		defer mutex.Unlock()
		readCount, debitCount, longestGap = readCount+shardReadCount, debitCount+len(record.debits), max(longestGap, gap)
		return nil
	})
	seconds := (a.loadSpan.end - a.loadSpan.start).Seconds()
	readRate, writeRate := float64(readCount)/seconds, float64(debitCount)/seconds
	a.report.notes = append(a.report.notes, fmt.Sprintf("%.0f s of load: %.0f reads/s and %.0f debits/s answered; longest read gap with a majority %v",
		seconds, readRate, writeRate, longestGap.Round(time.Millisecond)))
	if readRate < minLoadFraction*float64(a.readRate) || writeRate < minLoadFraction*float64(a.writeRate) {
		return fmt.Errorf("the answered load is below %v of -read-rate %d or -write-rate %d", minLoadFraction, a.readRate, a.writeRate)
	}
	return err
}
