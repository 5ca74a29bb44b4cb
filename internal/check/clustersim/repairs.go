package clustersim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// stopApplications precedes a repair, which ends the history that the clients check.
func (r *run) stopApplications() {
	for _, m := range r.applications {
		m.PowerOff(false)
	}
	if r.archiveHost != nil {
		r.archiveHost.PowerOff(false)
	}
}

// replaceMachine starts m on an empty disk, with the operator's present files.
func (r *run) replaceMachine(m *machine) {
	r.writeTrace("fault: replace %s", m.Name)
	m.PowerOff(false)
	m.EraseDisk()
	writeFiles(m.Machine, r.readConfiguration())
	m.PowerOn()
	r.startSupervisor(m)
}

// checkRepairedData expects the first minChainLength writes of the chain.
func (r *run) checkRepairedData(kind string, minChainLength int) {
	r.checkConvergence()
	path := r.newPath("/tmp/repaired-%d.csv")
	r.requireCommand("export", "--config", clusterFile, "--output", path, "--timeout", healingTimeout.String())
	r.readExport(kind, r.operator, path, minChainLength)
	r.checkExportedCuts()
}

// checkRecover erases as many machines as leave each shard one replica. All have caught up, so no checked write may be lost.
func (r *run) checkRecover() {
	r.stopApplications()
	r.checkConvergence()
	r.requireCommand("member", "list", "--config", clusterFile)
	cluster, err := topology.LoadCluster(clusterFile)
	if err != nil {
		r.failCheck(sim.CheckProcessFailure, "load the cluster file: %v", err)
	}
	survivors := slices.Clone(cluster.Nodes)
	for _, index := range r.random.Perm(len(r.machines)) {
		m := r.machines[index]
		rest := slices.DeleteFunc(slices.Clone(survivors), func(node topology.Node) bool { return node.Machine == m.Name })
		if countShards(rest) == countShards(survivors) {
			survivors = rest
			r.replaceMachine(m)
		}
	}
	// It refuses while a replaced machine is still starting.
	r.waitUntil("recover succeeds", func() bool {
		_, isSuccess := r.executeCommand("recover", "--force", "--config", clusterFile)
		return isSuccess
	})
	r.checkRepairedData("recover", r.chainLength)
}

func countShards(nodes []topology.Node) int {
	shards := map[int]bool{}
	for _, node := range nodes {
		shards[node.Shard] = true
	}
	return len(shards)
}

// checkRestore destroys the cluster, and restores the last backup on empty machines.
func (r *run) checkRestore() {
	if r.backupPath == "" {
		return
	}
	r.stopApplications()
	r.operator.WriteFile(clusterFile, r.firstClusterFile, 0o644)
	for _, m := range r.machines {
		r.replaceMachine(m)
	}
	r.requireCommand("restore", "--config", clusterFile, "--input", r.backupPath, "--timeout", healingTimeout.String())
	r.checkRepairedData("restore", r.backupChainLength)
}
