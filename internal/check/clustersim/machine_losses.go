package clustersim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/chaos"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	replaceAfter = topology.MinReplaceAfter
	// repairTimeout covers a second wait, for a machine that a plan had chosen just before its loss.
	repairTimeout = 2*replaceAfter + healingTimeout
	// normalMemory is that of simkernel.
	normalMemory, exhaustedMemory = "60000000", "100000"
)

// losses is the state of the faults that outlast replace_after.
type losses struct {
	// restoreFunctions ends the loss of each machine that has one.
	restoreFunctions map[*machine]func()
	// unplugFunctions heals the links of each machine that is cut off from all others.
	unplugFunctions map[*machine][]func()
	// replaceableNames holds the machines whose nodes self-healing may replace.
	replaceableNames []string
	repairCount      int
	// permitsOutOfMemory is true once the majority of a shard may need a machine without memory.
	permitsOutOfMemory bool
}

func (m *machine) setAvailableMemory(kibibytes string) {
	m.WriteFile("/proc/meminfo", []byte("MemTotal: 67108864 kB\nMemAvailable: "+kibibytes+" kB\n"), 0o444)
}

// permitOutOfMemory makes OOM a refusal while permitsOutOfMemory. The history's checks reject it otherwise.
func (r *run) permitOutOfMemory(sender chaos.Sender) chaos.Sender {
	return func(ctx context.Context, operation *history.Operation) (resp.Reply, error) {
		reply, err := sender(ctx, operation)
		switch {
		case err == nil || !r.permitsOutOfMemory || !strings.Contains(err.Error(), "OOM "):
			return reply, err
		case errors.Is(err, client.ErrUnknownOutcome):
			return reply, client.ErrUnknownOutcome
		}
		return reply, client.ErrNotExecuted
	}
}

func (r *run) listLosses(m *machine) []action {
	newLoss := func(name string, weight int, begin func() (restore func())) action {
		return action{name, weight, func() bool {
			r.writeTrace("fault: %s on %s, without an end", name, m.Name)
			r.replaceableNames, r.restoreFunctions[m] = append(r.replaceableNames, m.Name), begin()
			return true
		}}
	}
	return []action{
		newLoss("machine-dies", 4, func() func() { return r.keepPoweredOff(m) }),
		newLoss("machine-unplugged", 1, func() func() {
			r.unplugFunctions[m] = []func(){r.cutMachines([]*simkernel.Machine{m.Machine}, append(r.listHosts(), r.operator))}
			return func() {
				for _, heal := range r.unplugFunctions[m] {
					heal()
				}
				delete(r.unplugFunctions, m)
			}
		}),
		newLoss("disk-stays-full", 1, func() func() {
			m.fillCount++
			m.IsDiskFull = true
			return m.freeDisk
		}),
		newLoss("disk-stays-stalled", 1, func() func() {
			m.DiskStallEnd = simkernel.GetTime() + time.Hour
			return func() {
				powerOn := r.keepPoweredOff(m) // The operations in progress would not end.
				m.DiskStallEnd = 0
				powerOn()
			}
		}),
		newLoss("memory-stays-low", 2, func() func() {
			r.permitsOutOfMemory = r.settings.LosesMachines
			m.setAvailableMemory(exhaustedMemory)
			return func() { m.setAvailableMemory(normalMemory) }
		}),
	}
}

func (r *run) loseMachine(m *machine, kind string) {
	actions := r.listLosses(m)
	actions[slices.IndexFunc(actions, func(a action) bool { return a.name == kind })].run()
}

func (r *run) restoreMachine(m *machine) {
	r.writeTrace("%s is usable again", m.Name)
	r.restoreFunctions[m]()
	delete(r.restoreFunctions, m)
}

func (r *run) cutMachines(first, second []*simkernel.Machine) (heal func()) {
	var healFunctions []func()
	for _, m := range first {
		for _, other := range second {
			if !slices.Contains(first, other) {
				healFunctions = append(healFunctions, m.CutLink(other))
			}
		}
	}
	return func() {
		for _, heal := range healFunctions {
			heal()
		}
	}
}

// joinSpareMachine starts a new machine. Under faults, the command may fail.
func (r *run) joinSpareMachine(zone string) (spare *machine) {
	if number := len(r.machines) + 1; r.settings.UsesTLS {
		r.requireCommand("certs", "--config", clusterFile, fmt.Sprintf("m%d=10.0.0.%[1]d", number))
	}
	r.executeCommand("member", "list", "--config", clusterFile)
	// Nothing may wait from here to the start, because a fault can choose the machine at once.
	files := r.readConfiguration()
	spare = r.addMachine()
	for _, m := range r.machines {
		if r.unplugFunctions[m] != nil {
			r.unplugFunctions[m] = append(r.unplugFunctions[m], m.CutLink(spare.Machine))
		}
	}
	spare.isSpare, spare.zone, spare.runsPreviousRelease = true, zone, false
	writeFiles(spare.Machine, files)
	r.startSupervisor(spare)
	go r.restartSupervisors(spare)
	r.executeCommand("member", "spare", "--config", clusterFile, spare.formatArgument())
	return spare
}

// loseMachines takes one machine after another, each once the nodes of the previous one have been replaced.
func (r *run) loseMachines(ctx context.Context) {
	for clock.SleepUntilDone(ctx, r.random.drawInterval(r.settings.FaultDuration/8)) {
		document, err := r.fetchDocument()
		if err != nil || len(r.listLostNodes(document)) > 0 {
			continue
		}
		m := drawElement(r.random, r.machines...)
		if r.restoreFunctions[m] != nil {
			r.restoreMachine(m)
		} else if r.runAction("loss", r.listLosses(m)); r.random.drawBool(0.7) {
			r.joinSpareMachine(m.zone)
		}
	}
}

// fetchDocument also updates the operator's cluster file, whose nodes may all be replaced in the end.
func (r *run) fetchDocument() (*configuration.Document, error) {
	cluster, err := topology.LoadCluster(clusterFile)
	if err != nil {
		return nil, err
	}
	admin, _ := adminclient.NewClient(cluster).DiscoverClient(context.Background())
	store, err := adminclient.NewDocumentStore(admin)
	if err != nil {
		return nil, err
	}
	document, err := store.ReadDocument(context.Background())
	if err == nil && !slices.Equal(store.GetClient().GetCluster().Revisions, cluster.Revisions) {
		err = store.GetClient().GetCluster().UpdateClusterFile(clusterFile)
	}
	return document, err
}

func (r *run) listLostNodes(document *configuration.Document) []topology.Node {
	return slices.DeleteFunc(document.ListPossibleNodes(), func(node topology.Node) bool {
		return r.restoreFunctions[r.findMachine(node.Machine)] == nil
	})
}

func (r *run) findMachine(name string) *machine {
	return r.machines[slices.IndexFunc(r.machines, func(m *machine) bool { return m.Name == name })]
}

// waitForDocument fails the run unless isDone accepts the configuration within repairTimeout.
func (r *run) waitForDocument(description string, isDone func(*configuration.Document) bool) *configuration.Document {
	for deadline := time.Now().Add(repairTimeout); ; time.Sleep(time.Second) {
		document, err := r.fetchDocument()
		if err == nil && isDone(document) {
			return document
		}
		if time.Now().After(deadline) {
			p, _ := r.executeCommand("status", "--config", clusterFile)
			r.failCheck(CheckHealing, "expected within %v that %s: %v\n%s", repairTimeout, description, err, p.Output)
		}
	}
}

func hasWait(document *configuration.Document, reason configuration.WaitReason) bool {
	return slices.ContainsFunc(document.Healing.Waits, func(wait configuration.HealingWait) bool { return wait.Reason == reason })
}

// checkReplacements expects that the lost machines end without nodes. An operator acts only where status asks for that.
func (r *run) checkReplacements() {
	needsOperator := func(document *configuration.Document) bool {
		return slices.ContainsFunc(document.Healing.Waits, func(wait configuration.HealingWait) bool {
			return r.restoreFunctions[r.findMachine(wait.Machine)] != nil &&
				slices.Contains([]configuration.WaitReason{configuration.WaitNoRoom, configuration.WaitZoneDown, configuration.WaitDrained}, wait.Reason)
		})
	}
	if len(r.restoreFunctions) == 0 {
		return
	}
	document := r.waitForDocument("the lost machines have no nodes, or status asks for an operator", func(document *configuration.Document) bool {
		return len(r.listLostNodes(document)) == 0 || needsOperator(document)
	})
	if lost := r.listLostNodes(document); len(lost) > 0 && hasWait(document, configuration.WaitDrained) {
		r.countPath("healing/drained")
		r.restoreMachine(r.findMachine(lost[0].Machine))
	} else if len(lost) > 0 {
		r.countPath("healing/needs-spare")
		r.joinSpareMachine(lost[0].Zone)
	}
	r.waitForDocument("the lost machines have no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
	r.countPath("healing/replaced")
}

// checkSpread restores the lost machines, and expects that they get nodes again, or become spares.
func (r *run) checkSpread(erasesDisks bool) *configuration.Document {
	for _, m := range r.machines {
		if r.restoreFunctions[m] == nil {
			continue
		}
		if erasesDisks && m.IsDown() {
			m.EraseDisk()
			writeFiles(m.Machine, r.readConfiguration())
		}
		r.restoreMachine(m)
	}
	defer r.countPath("healing/spread")
	return r.waitForDocument("the nodes are spread again, and the old directories deleted", func(document *configuration.Document) bool {
		return len(document.Healing.VacatedMachines)+len(document.Healing.ObsoleteNodes) == 0 &&
			!slices.ContainsFunc(document.ListRunningPlans(), (*configuration.Plan).IsHealing)
	})
}

// checkVoterCounts expects that no repair has left a shard or the group with fewer voters than it began with.
func (r *run) checkVoterCounts() {
	r.waitForDocument(fmt.Sprintf("each shard and the group have %d voters", r.settings.ReplicaCount), func(document *configuration.Document) bool {
		return document.Group.CountVoters() >= r.settings.ReplicaCount &&
			!slices.ContainsFunc(document.Shards, func(shard configuration.Shard) bool { return shard.Layout.CountVoters() < r.settings.ReplicaCount })
	})
}

// checkRepairLine takes each log line, and expects that a repair concerns only machines that have been lost.
func (r *run) checkRepairLine(line string) {
	_, names, isRepair := strings.Cut(line, "replace the failed nodes of ")
	if !isRepair {
		_, names, isRepair = strings.Cut(line, "replace the node of the configuration group on ")
	}
	if !isRepair || !strings.HasPrefix(line, `"self-healing has begun a plan"`) {
		return
	}
	r.repairCount++
	for name := range strings.SplitSeq(strings.TrimSuffix(names, `"`), ", ") {
		if !slices.Contains(r.replaceableNames, name) && r.result.Violation == nil {
			r.result.Violation = &sim.Violation{Seed: r.seed, Check: CheckHealing, Time: simkernel.GetTime(), Detail: "self-healing replaces nodes of " + name + ", which it must leave alone"}
			r.kernel.Finish()
		}
	}
}
