package kubernetes_test

import (
	"flag"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var shardCount = flag.Int("shards", 2, "number of shards to run, at most the manual's 64")

func TestClusterSurvivesTheReplacementOfItsPods(t *testing.T) {
	e, manual := newEmulator(t), readFile(t, "docs/kubernetes.md")
	container, podCount := e.set.Spec.Template.Spec.Containers[0], int(*e.set.Spec.Replicas)
	setup := findSubmatch(t, "(?s)```sh\n(.*?)```", manual)
	clusterFile := e.runScript("%s cat cluster.toml; rm -r security", setup)
	for _, name := range []string{"monitor", "endpoint"} {
		require.Equal(t, fmt.Sprint(e.findPort(name)), findSubmatch(t, `(?m)^`+name+`_port = (\d+)`, clusterFile))
	}
	// This base port keeps the monitor port for any number of shards.
	basePort := int(e.findPort("monitor")) - 3*podCount**shardCount
	e.runScript("%s", strings.Replace(setup, "--shards 64", fmt.Sprintf("--shards %d --base-port %d", *shardCount, basePort), 1))
	var names []string
	for index := range podCount {
		names = append(names, fmt.Sprint(e.set.Name, "-", index))
		e.createPod(names[index])
	}
	e.waitForProbe(container.StartupProbe)
	e.waitForProbe(container.LivenessProbe)
	require.False(t, e.passesProbe(e.pods[names[0]], container.ReadinessProbe), "readiness before init")
	e.runScript("cp cluster.toml %q; echo card,100 >%[1]q/cards.csv", e.prepareVolume(e.admin.Name, e.admin.Spec, "home"))
	e.runAdminCommand(findSubmatch(t, `-- leasekv (init.*)`, manual))
	const importCommand = "import --config cluster.toml cards.csv"
	e.runAdminCommand(importCommand)
	e.waitForProbe(container.ReadinessProbe)

	for _, name := range names {
		require.NoError(t, e.deletePod(name, syscall.SIGTERM))
		e.createPod(name)
		e.waitForProbe(container.ReadinessProbe)
	}

	for _, p := range e.pods {
		require.NoError(t, p.process.Process.Kill())
	}
	for _, name := range names {
		require.Error(t, e.deletePod(name, syscall.SIGKILL))
		e.createPod(name)
	}
	e.waitForProbe(container.ReadinessProbe)
	require.Regexp(t, "created 0 keys.* 1 equal", e.runAdminCommand(importCommand))
}
