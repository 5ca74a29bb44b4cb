package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// This file holds the scenario in which machines die for good. Its only commands add spare machines and resize.

const (
	// repairTimeLimit is the time from the end of replace_after until a dead machine has no nodes.
	repairTimeLimit = 2 * time.Minute
	// maxJoinCount fits the ports that a cluster reserves for further machines. After that, dead machines return instead.
	maxJoinCount = 10
	// memberPollInterval is short enough to probe a planned node before it can lead.
	memberPollInterval = 100 * time.Millisecond
)

func newHealingScenario() Scenario {
	return Scenario{
		Name: "self-healing", Description: "machines die for good, join and return beside resizes and random faults, for --duration; the cluster repairs itself",
		clusterSteps: loseMachinesForGood, needsClientDriver: true, movesSlots: true, followsFeed: true,
	}
}

// healingScript is the state of loseMachinesForGood.
type healingScript struct {
	*resizer
	// deadNames is ordered by the time of death.
	deadNames []string
	joinCount int
}

func loseMachinesForGood(s *script) {
	h := &healingScript{resizer: newResizer(s)}
	h.runStep("set replace_after", func(ctx context.Context) error {
		return member.ChangeSettings(ctx, h.store, topology.Settings{topology.ReplaceAfterKey: topology.MinReplaceAfter.String()},
			member.Options{Parallelism: member.DefaultParallelism, OnProgress: h.logProgress})
	})
	if h.err != nil {
		return
	}
	defer h.startProbingMembers()()
	for round, deadline := 1, h.readClock()+h.options.Duration; h.err == nil && h.readClock() < deadline; round++ {
		h.options.Logger.Info("self-healing", "round", round, "remaining", (deadline - h.readClock()).Round(time.Second))
		h.addMachine()
		if h.result == nil && (round == 1 || h.random.IntN(2) == 0) {
			h.beginRepeatedResize()
			h.sleepTimeouts(2 * h.random.Float64())
		}
		h.loseMachine()
		if round%2 == 0 {
			h.returnMachine()
		}
		h.disturbUntil("the resize has ended", operationTimeout, func(document *configuration.Document) bool {
			return document.FindSlotPlan() == nil && (h.result == nil || len(h.result) > 0)
		})
		h.finishResize()
	}
	if h.resizeCount%2 == 1 {
		h.beginRepeatedResize()
		h.finishResize()
	}
	h.waitForRetirement()
	document := h.disturbUntil("all plans have ended", operationTimeout, func(document *configuration.Document) bool { return len(document.ListRunningPlans()) == 0 })
	for _, layout := range append([]topology.Layout{document.Group}, h.adoptMembers().ListChangedLayouts()...) {
		h.recordExpectation(history.Expectations, layout.CountVoters() == h.cluster.ReplicaCount, "the nodes %v are %d voters", layout.ListVoters(), h.cluster.ReplicaCount)
	}
}

// startProbingMembers probes each node of the first shards from its plan until its removal, after which another may get its port.
func (h *healingScript) startProbingMembers() (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var done sync.WaitGroup
	done.Go(func() {
		for clock.SleepUntilDone(ctx, memberPollInterval) {
			document, _ := h.store.ReadDocument(ctx) // After an error it is the last one.
			isPossible := map[raft.NodeID]bool{}
			for _, node := range document.ListPossibleNodes() {
				if isPossible[node.ID] = true; h.workload.stopFunctions[node.ID] == nil && node.Shard < h.cluster.ShardCount && !configuration.IsGroupNode(node.ID) {
					h.workload.startProbe(node)
					h.updateRun(func(run *history.Run) {
						run.Shards[node.Shard].Nodes = append(run.Shards[node.Shard].Nodes, history.Node{ID: node.ID, Machine: node.Machine})
					})
				}
			}
			for id, stopProbes := range h.workload.stopFunctions {
				if !isPossible[id] {
					stopProbes()
				}
			}
		}
	})
	return func() {
		cancel()
		done.Wait()
	}
}

// addMachine makes sure that a machine can take the nodes of the next one that dies.
func (h *healingScript) addMachine() {
	if h.joinCount == maxJoinCount && len(h.deadNames) > 0 {
		h.returnMachine()
	} else if h.joinCount < maxJoinCount {
		h.joinCount++
		h.retryStep("add a spare machine", func(ctx context.Context) error {
			return member.AddSpareMachines(ctx, h.store, func(*member.Plan) ([]topology.Machine, error) {
				return h.listNewMachines(h.joinCount)[h.joinCount-1:], nil
			})
		})
	}
}

// beginRepeatedResize repeats a command that is refused because a shard has no leader.
func (h *healingScript) beginRepeatedResize() {
	if h.err != nil {
		return
	}
	goal := reshard.Resize{ShardCount: h.cluster.ShardCount * (2 - h.resizeCount%2), RetirementDelay: shortRetirementDelay}
	options := reshard.Options{Command: fmt.Sprint("shard resize ", goal.ShardCount), OnProgress: h.logProgress}
	options.BasePort = h.local.newNodePorts.BasePort
	record, result := history.Fault{Description: options.Command, Shards: h.listShards(), Span: history.Span{Start: h.readClock()}}, make(chan error, 1)
	h.result, h.resizeCount = result, h.resizeCount+1
	go func() {
		ctx, cancel := context.WithTimeout(h.ctx, operationTimeout)
		defer cancel()
		err := adminclient.RetryUntilSuccess(ctx, func() error { return reshard.ResizeCluster(ctx, h.store, goal, options) })
		record.End, record.TookEffect = h.readClock(), err == nil
		h.updateRun(func(run *history.Run) { run.Faults = append(run.Faults, record) })
		result <- err
	}()
}

func listMachineNodes(document *configuration.Document, name string) []topology.Node {
	return slices.DeleteFunc(document.ListPossibleNodes(), func(node topology.Node) bool { return node.Machine != name })
}

// loseMachine also kills the nodes that running plans give the machine later.
func (h *healingScript) loseMachine() {
	if h.err != nil {
		return
	}
	cluster := h.adoptMembers()
	name := pickRandom(h.random, cluster.Nodes).Machine
	kind := keepDownForever()
	kind.description, kind.begin = "dies with "+name, func(context.Context, *localCluster, topology.Node) error { return nil }
	h.err, h.deadNames = h.local.Directory.HoldMachine(name), append(h.deadNames, name)
	startTime := h.readClock()
	h.killDeadNodes()
	death := h.beginFaultWithServices(kind, cluster.GetMachineNodes(name), []string{name})
	death.record.Start, death.end = startTime, func(context.Context) error { return nil } // Its gateway stays down too.
	h.disturbUntil(name+" has no nodes", operationTimeout, func(document *configuration.Document) bool { return len(listMachineNodes(document, name)) == 0 })
	h.endFault(death)
	duration := (h.readClock() - startTime - topology.MinReplaceAfter).Round(time.Second)
	h.options.Logger.Info("a machine was replaced", "machine", name, "after_replace_after", duration)
	h.recordExpectation(history.Expectations, duration >= 0 && duration <= repairTimeLimit, "%s has no nodes within %v of the end of replace_after; it took %v", name, repairTimeLimit, duration)
}

// killDeadNodes holds every node of a dead machine, and kills its process if it has one.
func (h *healingScript) killDeadNodes() {
	client := h.store.GetClient()
	nodes := slices.DeleteFunc(client.GetDocument().ListPossibleNodes(), func(node topology.Node) bool {
		return !slices.Contains(h.deadNames, node.Machine)
	})
	h.runStep("kill the nodes of the dead machines", func(ctx context.Context) error {
		return adminclient.ForEachNode(nodes, func(node topology.Node) error {
			owner := client
			if configuration.IsGroupNode(node.ID) {
				owner = client.GetGroupClient()
			}
			err := h.local.Directory.HoldNode(node.ID)
			if status, statusErr := owner.GetStatus(ctx, node); statusErr == nil && err == nil {
				err = syscall.Kill(status.ProcessID, syscall.SIGKILL)
			}
			return err
		})
	})
}

// returnMachine starts the machine that has been dead longest, and waits until it has nodes again or is a spare.
func (h *healingScript) returnMachine() {
	if h.err != nil {
		return
	}
	name := h.deadNames[0]
	h.deadNames = h.deadNames[1:]
	h.runStep("start "+name, func(ctx context.Context) error {
		return errors.Join(h.local.Directory.ReleaseMachine(name), h.local.changeServices(ctx, []string{name}, keepDown().changeService, false))
	})
	document := h.disturbUntil(name+" has its share", operationTimeout, func(document *configuration.Document) bool {
		return !slices.Contains(document.Healing.VacatedMachines, name) && !slices.ContainsFunc(document.ListRunningPlans(), (*configuration.Plan).IsHealing)
	})
	h.recordExpectation(history.Expectations, len(listMachineNodes(document, name)) > 0 || slices.Contains(document.SpareMachines, name), "%s has nodes again, or is a spare", name)
}

// disturbUntil alternates between a fault of one further machine and a pause, until isDone accepts the configuration.
func (h *healingScript) disturbUntil(description string, timeout time.Duration, isDone func(*configuration.Document) bool) *configuration.Document {
	deadline, faultTime := h.readClock()+timeout, h.readClock()+h.scaleTimeout(2)
	for {
		document := h.store.GetClient().GetDocument()
		if h.err != nil || isDone(document) {
			return document
		}
		if h.killDeadNodes(); h.readClock() > deadline || h.ctx.Err() != nil {
			h.err = errors.Join(h.ctx.Err(), fmt.Errorf("expected within %v that %s; self-healing waits for %v", timeout, description, document.Healing.Waits))
		} else if h.readClock() >= faultTime {
			h.disturbLiveMachine(document)
			faultTime = h.readClock() + h.scaleTimeout(2+8*h.random.Float64())
		}
		h.sleepFor(memberPollInterval)
	}
}

func (h *healingScript) disturbLiveMachine(document *configuration.Document) {
	cluster := h.adoptMembers()
	name := pickRandom(h.random, cluster.Nodes).Machine
	nodes := slices.DeleteFunc(slices.Clone(cluster.GetMachineNodes(name)), func(node topology.Node) bool { return node.IsLearner || cluster.IsShardStarting(node.Shard) })
	if slices.Contains(h.deadNames, name) || len(nodes) == 0 {
		return
	}
	kind := pickRandom(h.random, []faultKind{h.drawSettingsFault(), h.drawProcessFault()})
	kind.begin, kind.end = h.skipRemovedNodes(kind.begin), h.skipRemovedNodes(kind.end)
	// With three replicas, it and a dead machine are a majority.
	kind.isOutage = h.cluster.ReplicaCount < 5 && slices.ContainsFunc(document.ListPossibleNodes(), func(node topology.Node) bool { return slices.Contains(h.deadNames, node.Machine) })
	fault := h.beginFaultWithServices(kind, nodes, []string{name})
	h.sleepTimeouts(0.2 + 2.2*h.random.Float64())
	h.endFault(fault)
}

// skipRemovedNodes ends action without an error once a plan has removed its node.
func (h *healingScript) skipRemovedNodes(action nodeAction) nodeAction {
	return func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		isRemoved := func() bool {
			return !slices.ContainsFunc(h.store.GetClient().GetCluster().Nodes, func(other topology.Node) bool { return other.ID == node.ID })
		}
		go func() {
			clock.PollUntil(ctx, memberPollInterval, memberPollInterval, isRemoved)
			cancel()
		}()
		if err := action(ctx, cluster, node); !isRemoved() {
			return err
		}
		return nil
	}
}
