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
	// certs resolves the hosts, which must not reach this host's DNS server.
	setup := fmt.Sprintf("leasekv() { ip netns exec %s leasekv \"$@\"; }\n", e.network) + findSubmatch(t, "(?s)```sh\n(.*?)```", manual)
	clusterFile := e.runScript("%s cat cluster.toml; rm -r security", setup)
	for _, name := range []string{"monitor", "gateway"} {
		require.Equal(t, fmt.Sprint(e.findPort(name)), findSubmatch(t, `(?m)^`+name+`_port = (\d+)`, clusterFile))
	}
	// This base port keeps the monitor port for any number of shards.
	basePort := int(e.findPort("monitor")) - 3*podCount**shardCount
	e.runScript("%s", strings.Replace(setup, "--shards 64", fmt.Sprintf("--shards %d --base-port %d", *shardCount, basePort), 1))
	e.runScript("sed -i 's/^gateway_port = [0-9]*/gateway_port = %d/' cluster.toml", e.findPort("gateway"))
	var names []string
	for index := range podCount {
		names = append(names, fmt.Sprint(e.set.Name, "-", index))
		e.createPod(names[index])
	}
	e.waitForProbe(container.StartupProbe)
	e.waitForProbe(container.LivenessProbe)
	require.False(t, e.passesProbe(e.pods[names[0]], container.ReadinessProbe), "readiness before init")
	e.startAdminPod()
	e.runAdminCommand(findSubmatch(t, `-- leasekv (init.*)`, manual))
	e.runAdminCommand(findSubmatch(t, `-- leasekv (user add.*)`, manual))
	e.runScript("cp volumes/%s/home/cluster.toml .", e.admin.Name)
	e.waitForReply("SET card 100 ID open", `"OK"`)
	e.waitForProbe(container.ReadinessProbe)
	e.runAdminCommand(fmt.Sprintf("member list --security-dir security --seeds %s:%d", e.getServiceHost(), e.findPort("gateway")))

	remaining := 100
	// Each new pod has another address and an empty /dev/shm.
	replacePods := func(signal syscall.Signal, lostVolume string, names ...string) {
		remaining--
		e.waitForReply(fmt.Sprint("DEBIT card 1 id", remaining), fmt.Sprint("1,", remaining))
		for _, name := range names {
			require.NoError(t, e.pods[name].process.Process.Signal(signal))
		}
		for _, name := range names {
			err := e.deletePod(name, signal)
			require.Equal(t, signal == syscall.SIGKILL, err != nil, "exit status: %v", err)
			if lostVolume != "" {
				e.runScript("rm -r volumes/%s/%s", name, lostVolume)
			}
			e.createPod(name)
		}
		e.waitForProbe(container.ReadinessProbe)
		e.waitForReply("GET card", fmt.Sprintf(`"%d"`, remaining))
	}
	for _, name := range names {
		replacePods(syscall.SIGTERM, "", name)
	}
	replacePods(syscall.SIGKILL, "", names...)
	replacePods(syscall.SIGTERM, "data", names[0])
	replacePods(syscall.SIGTERM, "identity", names[1])
	e.ignoresGroupPolicy = true
	replacePods(syscall.SIGKILL, "", names[2])
	replacePods(syscall.SIGTERM, "", names...)
	e.runAdminCommand("user set-rules payments --allow get --config cluster.toml")
	e.waitForReply("DEL other", `ERROR,"NOPERM no rule of the user allows 'del'"`)
}
