package main_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func (d *deployment) startAllMachines(arguments ...string) []*supervisor.Process {
	return []*supervisor.Process{d.startMachine("a", arguments...), d.startMachine("b", arguments...), d.startMachine("c", arguments...)}
}

func stopProcesses(t *testing.T, processes []*supervisor.Process) {
	for _, process := range processes {
		require.NoError(t, process.Stop())
	}
}

func TestRecursiveChmodAfterCleanStopIsANormalStart(t *testing.T) {
	d := newDeployment(t)
	processes := d.startAllMachines()
	testcluster.RequireSuccess(t, "init", "--config", d.clusterFile)
	writeSample(t, dialCluster(t, d.client.GetCluster()))
	stopProcesses(t, processes)
	require.NoError(t, exec.Command("chmod", "-R", "g+rwX", d.directory).Run())

	d.startAllMachines()
	waitUntilHealthy(t, d.client)
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}

func TestRecoverFlagLeftOnEveryMachineSurvivesFullRestart(t *testing.T) {
	d := newDeployment(t)
	processes := d.startAllMachines()
	testcluster.RequireSuccess(t, "init", "--config", d.clusterFile)
	writeSample(t, dialCluster(t, d.client.GetCluster()))
	for index, name := range []string{"a", "b", "c"} {
		require.NoError(t, processes[index].Stop())
		processes[index] = d.startMachine(name, "--recover=first")
		waitUntilHealthy(t, d.client)
	}
	stopProcesses(t, processes)

	d.startMachine("a", "--recover=first")
	d.startMachine("b", "--recover=first")
	writeKey(t, d.client, 0, "with one machine down")
	d.startMachine("c", "--recover=first")
	waitUntilHealthy(t, d.client)
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}
