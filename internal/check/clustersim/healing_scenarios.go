package clustersim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// newHealingScenario returns one with replace_after set, and with few requests, because it lasts minutes.
func newHealingScenario(machineCount, shardCount, replicaCount, zoneCount int, script func(*run)) scenario {
	return scenario{script: script, adjustSettings: func(s *settings) {
		s.MachineCount, s.ShardCount, s.ReplicaCount, s.ZoneCount = machineCount, shardCount, replicaCount, zoneCount
		s.HasShortReplaceAfter, s.RequestInterval = true, time.Second
	}}
}

func (r *run) requireDocument() *configuration.Document {
	return r.waitForDocument("the configuration group has a leader", func(*configuration.Document) bool { return true })
}

// findGroupLeader returns the machine that runs the healer.
func (r *run) findGroupLeader() *machine {
	_, rest, _ := strings.Cut(string(r.requireCommand("status", "--config", clusterFile).Output), " machines, and ")
	name, _, _ := strings.Cut(rest, " leads it")
	return r.findMachine(name)
}

// checkLeftAlone waits beyond replace_after, during which checkRepairLine sees any repair. It then expects text in the output of status.
func (r *run) checkLeftAlone(text string) {
	time.Sleep(replaceAfter + replaceAfter/2)
	if p, _ := r.executeCommand("status", "--config", clusterFile); !strings.Contains(string(p.Output), text) {
		r.failCheck(CheckHealing, "expected %q in the output of status:\n%s", text, p.Output)
	}
}

// replaceGroupLeaderAndSpread loses the machine of the healer itself, which returns with an empty disk.
func replaceGroupLeaderAndSpread(r *run) {
	lost := r.findGroupLeader()
	spare := r.joinSpareMachine(lost.zone)
	r.loseMachine(lost, "machine-dies")
	document := r.waitForDocument("the lost machine has no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
	if !topology.HasMachine(document.Shards[0].Layout.Nodes, spare.Name) {
		r.failCheck(CheckHealing, "the spare machine %s has no node of shard 0", spare.Name)
	}
	if !topology.HasMachine(r.checkSpread(true).ListPossibleNodes(), lost.Name) {
		r.failCheck(CheckHealing, "%s has returned, and has no nodes", lost.Name)
	}
}

// loseMachineWhileShardStarts kills a machine after the resize has chosen it, and before its new node runs.
func loseMachineWhileShardStarts(r *run) (lost *machine) {
	lost = r.machines[len(r.machines)-1]
	resume := lost.supervisor.Pause()
	r.beginPlan("shard", "resize", "2")
	r.loseMachine(lost, "machine-dies")
	resume()
	if document := r.requireDocument(); len(document.Shards) != 2 || !document.Shards[1].IsStarting() {
		r.failCheck(CheckHealing, "expected that shard 1 waits for %s", lost.Name)
	}
	return lost
}

func (r *run) waitForResize() {
	r.waitForDocument("the resize has ended", func(document *configuration.Document) bool {
		return document.FindSlotPlan() == nil && len(document.Shards) == 2 && len(document.Shards[1].Slots) > 0
	})
}

func repairStartingShard(r *run) {
	loseMachineWhileShardStarts(r)
	r.joinSpareMachine("")
	r.waitForResize()
}

func moveMachineOfStartingShard(r *run) {
	lost := loseMachineWhileShardStarts(r)
	r.requireCommand("setting", "set", "replace_after=off", "--config", clusterFile)
	r.requireCommand("member", "move", "--from", lost.Name, r.joinSpareMachine("").Name, "--config", clusterFile)
	r.waitForResize()
	r.replaceableNames = nil
}

// loseDestinationOfRepair loses the spare while it is the only destination, so that its learners block the first repair.
func loseDestinationOfRepair(r *run) {
	spare := r.joinSpareMachine("")
	r.loseMachine(r.machines[0], "machine-dies")
	r.waitUntil("a repair has begun", func() bool { return r.repairCount > 0 })
	r.loseMachine(spare, "machine-dies")
	r.joinSpareMachine("")
	r.waitForDocument("the lost machines have no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
}

// abandonUnreachableDestination has a first spare that reports to the group, but is cut off from the leader of the shard.
func abandonUnreachableDestination(r *run) {
	layout, spare := r.requireDocument().Shards[0].Layout, r.joinSpareMachine("")
	defer spare.CutLink(r.findMachine(layout.FindNode(layout.PreferredLeader).Machine).Machine)()
	r.replaceableNames = []string{spare.Name}
	r.loseMachine(r.machines[2], "machine-dies")
	r.waitUntil("a repair has begun", func() bool { return r.repairCount > 0 })
	r.joinSpareMachine("")
	r.waitForDocument("the lost machine has no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
}

// abandonGroupLearner lets a plan move the configuration group to a machine without memory, where its learner cannot catch up.
func abandonGroupLearner(r *run) {
	low := r.machines[3]
	r.loseMachine(low, "memory-stays-low")
	r.beginPlan("member", "move", "--from", "m3", "m5")
	r.waitForDocument("the group has a learner on "+low.Name, func(document *configuration.Document) bool {
		return topology.HasMachine(document.Group.Nodes, low.Name)
	})
	r.waitForDocument("the machine has no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
}

// repairLowMemory expects that writes which add data succeed before the repair, also in the shard that the machine leads.
func repairLowMemory(r *run) {
	r.loseMachine(r.machines[0], "memory-stays-low")
	r.waitForDocument("the shortage is noticed", func(document *configuration.Document) bool { return hasWait(document, configuration.WaitTimer) })
	ctx, cancel := context.WithTimeout(context.Background(), r.cluster.Timing.ElectionTimeout/2)
	defer cancel()
	r.writeThroughGateway(ctx, r.machines[1])
	if p, _ := r.executeCommand("status", "--config", clusterFile); !strings.Contains(string(p.Output), "The cluster cannot lose") {
		r.failCheck(CheckHealing, "status does not report the lower tolerance:\n%s", p.Output)
	}
	r.waitForDocument("the machine has no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
}

// refuseGrowthOfLowMajority also expects that the shard deletes keys meanwhile.
func refuseGrowthOfLowMajority(r *run) {
	r.joinSpareMachine("")
	r.permitsOutOfMemory = true
	for _, m := range r.machines[:2] {
		m.setAvailableMemory(exhaustedMemory)
		defer m.setAvailableMemory(normalMemory)
	}
	r.checkLeftAlone("shard 0 has no working majority")
	connection := &respconn.Conn{Address: r.getGatewayAddress(r.machines[2]), Dial: r.dialSocket}
	defer connection.Close()
	key := "growth" + r.getHashTag(0)
	if reply, err := connection.Execute(context.Background(), "SET", key, "1"); !strings.HasPrefix(string(reply.Bytes), "OOM") {
		r.failCheck(CheckHealing, "SET has returned %q, %v, expected OOM", reply.Bytes, err)
	}
	if reply, err := connection.Execute(context.Background(), "DEL", key); err != nil || reply.Kind == resp.KindError {
		r.failCheck(CheckHealing, "DEL has returned %q, %v", reply.Bytes, err)
	}
}

// leaveRebootsAlone has two outages that together exceed replace_after.
func leaveRebootsAlone(r *run) {
	for _, uptime := range []time.Duration{replaceAfter * 5 / 6, 0} {
		powerOn := r.keepPoweredOff(r.machines[len(r.machines)-1])
		time.Sleep(replaceAfter * 5 / 6)
		powerOn()
		time.Sleep(uptime)
	}
}

func leaveDrainAlone(r *run) {
	m := r.machines[0]
	r.requireCommand("drain", m.Name, "--config", clusterFile)
	defer r.keepPoweredOff(m)()
	r.checkLeftAlone("the machine is drained")
}

// leaveZoneAlone has a fourth zone, which could take the nodes.
func leaveZoneAlone(r *run) {
	for _, m := range r.machines {
		if m.zone == r.machines[0].zone {
			defer r.keepPoweredOff(m)()
		}
	}
	r.checkLeftAlone(fmt.Sprintf("all of zone %s is down", r.machines[0].zone))
}

// leavePartitionAlone cuts off three of seven machines: the group's leader, a second member of the group and of shard 0, and one that could take a node.
func leavePartitionAlone(r *run) {
	document, leader := r.requireDocument(), r.findGroupLeader()
	side := []*simkernel.Machine{leader.Machine}
	for _, isMember := range []bool{true, false} {
		side = append(side, r.machines[slices.IndexFunc(r.machines, func(m *machine) bool {
			return m != leader && topology.HasMachine(document.Group.Nodes, m.Name) == isMember && topology.HasMachine(document.Shards[0].Layout.Nodes, m.Name) == isMember
		})].Machine)
	}
	defer r.cutMachines(side, r.listHosts()[applicationCount:])()
	r.checkLeftAlone("reaches only 3 of 7 machines")
}

// leaveCutLinkAlone cuts the healer from a follower that its leader still hears.
func leaveCutLinkAlone(r *run) {
	document := r.requireDocument()
	layout := document.Shards[1].Layout
	other := r.findMachine(layout.Nodes[slices.IndexFunc(layout.Nodes, func(node topology.Node) bool {
		return node.ID != layout.PreferredLeader && !topology.HasMachine(document.Group.Nodes, node.Machine)
	})].Machine)
	defer r.findGroupLeader().CutLink(other.Machine)()
	r.checkLeftAlone("The configuration group is ready")
}

// waitForRoom has a spare that lacks the memory, and later gets it.
func waitForRoom(r *run) {
	spare := r.joinSpareMachine("")
	spare.setAvailableMemory("4200000") // The reserve is 4 GiB.
	powerOn := r.keepPoweredOff(r.machines[0])
	r.checkLeftAlone("no machine can take a node")
	r.replaceableNames, r.restoreFunctions[r.machines[0]] = []string{r.machines[0].Name}, powerOn
	spare.setAvailableMemory(normalMemory)
	r.waitForDocument("the lost machine has no nodes", func(document *configuration.Document) bool { return len(r.listLostNodes(document)) == 0 })
}
