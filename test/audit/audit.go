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

	"golang.org/x/sync/errgroup"
)

// minLoadFraction is the part of the requested rates below which a run is inconclusive.
// Shards are unavailable for much of a run, and a blocked client does not catch up.
const minLoadFraction = 0.1

type audit struct {
	options
	timing
	directory string
	logf      func(format string, arguments ...any)
	random    *rand.Rand
	report    *report
	cluster   *cluster
	shards    []shardStatus
	records   []*shardRecord
	// clientSet belongs to the administrator.
	clientSet, ruledClientSet *clientSet
	gatewayAddresses          atomic.Pointer[[]string]
	feed                      *feedConsumers
	keyCounter                keyCounter
	// rulePhase counts the start and the end of each change of rules: 0 is fullRule, 2 is limitedRule, and so on.
	rulePhase atomic.Int64
	// moveCount bounds the number of times that a key has moved.
	moveCount        atomic.Int64
	progress         progress
	constantKeyCount int
	// machines and firstPort are set in machinesPart.
	machines     []*machine
	firstPort    int
	requestCount atomic.Int64
	clients      errgroup.Group
	probeCancels map[nodeID]context.CancelFunc
	nodeMachines map[nodeID]string
	loadSpan     span
	backupSpan   span
}

// runAudit always returns a report. An error means that the run was incomplete.
func runAudit(ctx context.Context, o options, logf func(string, ...any)) (*report, error) {
	result := newReport()
	if err := o.validate(); err != nil {
		return result, err
	}
	if o.scenario != "" {
		// The clients give these promises evidence under any faults.
		result.optionalPromises = slices.DeleteFunc(slices.Clone(allPromises), func(p promise) bool {
			return slices.Contains([]promise{promiseDurability, promiseFreshness, promiseSingleDebit, promiseConservation, promiseFeed}, p)
		})
	} else if o.part == machinesPart {
		result.optionalPromises = []promise{promiseSingleLease, promiseRefusal, promiseRecovery, promiseAccess}
	}
	for _, o.part = range o.listParts() {
		if err := runPart(ctx, o, result, logf); err != nil || result.hasViolation() {
			return result, err
		}
	}
	return result, nil
}

func runPart(ctx context.Context, o options, result *report, logf func(string, ...any)) (err error) {
	a := &audit{
		options: o, timing: profiles[o.profile], report: result, random: rand.New(rand.NewPCG(o.seed, 0)),
		probeCancels: map[nodeID]context.CancelFunc{}, nodeMachines: map[nodeID]string{},
		progress: progress{lastStarts: map[loadClient]instant{}, longestDebits: map[path]time.Duration{}},
		logf: func(format string, arguments ...any) {
			logf("[%.3fs] %s", getInstant().Seconds(), fmt.Sprintf(format, arguments...))
		},
	}
	if o.readMode == quorumReadMode {
		a.effectiveLease = 0
	}
	if a.directory, err = os.MkdirTemp(o.tempDirectory, "leasekv-audit-"); err != nil {
		return err
	}
	if err = a.recordRun(ctx); err == nil && a.scenario == "" {
		a.logf("restoring the backup")
		err = a.restoreBackup(ctx)
	}
	if err = errors.Join(err, a.checkRecords()); err == nil && !result.hasViolation() {
		return os.RemoveAll(a.directory)
	}
	result.notes = append(result.notes, "record, node logs and data: "+a.directory)
	return errors.Join(err, a.visitRecords(func(r *shardRecord) error { return r.writeFile(a.directory) }))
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
	} else if a.part == machinesPart {
		defer a.stopMachines()
		err = a.startMachines(ctx)
	} else if err = a.startCluster(ctx); err == nil {
		defer a.cluster.stopSupervisor()
	}
	if err == nil {
		err = a.readHealthyStatus(ctx)
	}
	if err == nil {
		a.clientSet, err = a.newClientSet(ctx, a.cluster)
	}
	if err != nil {
		return err
	}
	defer a.closeClients()
	if err := a.createKeys(ctx); err != nil {
		return err
	}
	if err := a.runLoadAndFaults(ctx); err != nil {
		return err
	}
	a.logf("reading the final state")
	err = a.visitRecords(func(r *shardRecord) error { return a.readFinalState(ctx, r) })
	return errors.Join(err, a.readConstantKeys(ctx, newRedisSender(clusterPath, a.clientSet.reader), promiseDurability), a.feed.stopConsumers())
}

func (a *audit) closeClients() {
	if a.feed != nil {
		a.feed.cancel()
		_ = a.feed.group.Wait() // The consumers have reported their failures.
	}
	if a.clientSet.closeClients(); a.ruledClientSet != nil {
		a.ruledClientSet.closeClients()
	}
}

func (a *audit) getClusterWriter() sender { return newRedisSender(clusterPath, a.clientSet.writer) }

func (a *audit) createKeys(ctx context.Context) error {
	// The scans of single shards are slow, so shardsPart has few keys.
	const keysPerScannedShard = 100
	a.shardCount, a.records = len(a.shards), createRecords(a.shards)
	if a.constantKeyCount = a.shardCount * keysPerScannedShard; a.part == machinesPart {
		a.constantKeyCount = a.shardCount * a.keysPerShard
	}
	if a.isExternal() {
		if keyCount, err := a.clientSet.reader.DBSize(ctx).Result(); err != nil || keyCount > 0 {
			return errors.Join(fmt.Errorf("-config %s must name an empty cluster; DBSIZE returned %d", a.configPath, keyCount), err)
		}
	}
	return errors.Join(a.createConstantKeys(ctx), a.visitRecords(func(r *shardRecord) error {
		return a.createAccounts(ctx, r)
	}))
}

func (a *audit) runLoadAndFaults(ctx context.Context) error {
	loadCtx, stopLoad := context.WithCancel(ctx)
	a.loadSpan.start = getInstant()
	for _, record := range a.records {
		a.startBasicClients(ctx, loadCtx, record)
	}
	err := a.runFaults(ctx, loadCtx)
	a.loadSpan.end = getInstant()
	if a.isExternal() {
		err = errors.Join(err, a.applyFaultLog())
	} else if err != nil {
		a.logf("stopping after: %v", err)
		// Without this, the writers could not resolve their last requests.
		err = errors.Join(err, a.runCommand(ctx, "fault", "heal"))
	}
	stopLoad()
	return errors.Join(err, a.clients.Wait())
}

func (a *audit) runFaults(ctx, loadCtx context.Context) error {
	if err := a.refreshStatus(loadCtx); err != nil {
		return err
	}
	if a.part == machinesPart && a.releasedBinary != "" {
		if err := a.runEvent(loadCtx, scenario{"upgrade", upgradeMachines}); err != nil {
			return err
		}
	}
	if err := a.startFeatureClients(ctx, loadCtx); err != nil {
		return err
	}
	if a.isExternal() {
		return a.runExternalOperations(loadCtx)
	}
	if a.part == machinesPart {
		return a.runEvents(loadCtx)
	}
	if err := a.runScenarios(loadCtx); err != nil || a.scenario != "" {
		return err
	}
	return a.runOperations(loadCtx)
}

// forkRandom returns a generator for another goroutine.
func (a *audit) forkRandom() *rand.Rand { return deriveRandom(a.random) }

func deriveRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// runScenarios runs rounds in which each shard gets one scenario, until the duration has passed and all have run.
func (a *audit) runScenarios(ctx context.Context) error {
	selected := selectScenarios(scenarios, a.scenario)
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

func (a *audit) readHealthyStatus(ctx context.Context) error {
	status, err := a.cluster.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	var gatewayAddresses []string
	sequencedCount := 0
	for _, m := range status.Machines {
		if m.Gateway != nil {
			gatewayAddresses = append(gatewayAddresses, m.Gateway.Address)
		}
		if m.Gateway != nil && m.Gateway.Report != nil {
			sequencedCount += m.Gateway.Report.Counters["service_sequenced_writes"]
		}
	}
	a.logf("%d healthy shards; %d gateways have sequenced %d writes since their start", len(status.Shards), len(gatewayAddresses), sequencedCount)
	a.shards = status.Shards
	a.gatewayAddresses.Store(&gatewayAddresses)
	return nil
}

// refreshStatus waits for a healthy cluster. In shardsPart it then probes exactly the current members.
func (a *audit) refreshStatus(ctx context.Context) error {
	if err := a.readHealthyStatus(ctx); err != nil {
		return err
	}
	for i, record := range a.records {
		record.updateLocked(func() { record.members = a.shards[i%len(a.shards)].Members })
	}
	isMember := map[nodeID]bool{}
	for _, shard := range a.shards {
		for _, member := range shard.Members {
			a.nodeMachines[member.ID] = member.Machine
			if divergences := member.Status.Replica.Divergences; len(divergences) > 0 {
				a.report.addViolation(promiseMaintenance, "shard %d: replicas differ: %s", shard.Shard, divergences)
			}
			if isMember[member.ID] = true; a.probeCancels[member.ID] == nil && a.part == shardsPart {
				probeCtx, cancel := context.WithCancel(ctx)
				a.probeCancels[member.ID] = cancel
				a.clients.Go(func() error { return a.runProbe(probeCtx, a.records[shard.Shard], member) })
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
		checkCounter(record.counter, a.report)
		if a.feed != nil {
			for _, f := range a.feed.records {
				checkFeed(f, record, a.feed.start, a.report)
			}
		}
		if a.readMode == leaseReadMode && a.part == shardsPart {
			checkLeaseResumption(record, a.loadSpan, a.scaleTimeout(a.resumeTimeoutCount), a.report)
		}
		mutex.Lock()
		defer mutex.Unlock()
		readCount, debitCount, longestGap = readCount+shardReadCount, debitCount+len(record.debits), max(longestGap, gap)
		return nil
	})
	seconds := (a.loadSpan.end - a.loadSpan.start).Seconds()
	readRate, writeRate := float64(readCount)/seconds, float64(debitCount)/seconds
	a.report.notes = append(a.report.notes, fmt.Sprintf("%s: %.0f s of load: %.0f reads/s and %.0f debits/s answered; longest read gap with a majority %v",
		a.part, seconds, readRate, writeRate, longestGap.Round(time.Millisecond)))
	if readRate < minLoadFraction*float64(a.readRate) || writeRate < minLoadFraction*float64(a.writeRate) {
		return fmt.Errorf("the answered load is below %v of -read-rate %d or -write-rate %d", minLoadFraction, a.readRate, a.writeRate)
	}
	return err
}
