package monitor_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// availability is what the clients of a shard can do.
type availability struct{ canRead, canWrite bool }

var readWrite, readOnly, unavailable = availability{true, true}, availability{canRead: true}, availability{}

// expectedHealth is what every report must say about a cluster whose shards are all in one state.
type expectedHealth struct {
	availability
	// kind is the problem of each of machines, or of the shard if there is none. It is empty for a healthy cluster.
	kind     health.Kind
	machines []string
}

// waitForHealth sends no client request before every report agrees with expected, so faults must be found
// in an idle cluster. A loaded host may cause problems of health.ClassDegraded on any machine.
func waitForHealth(t *testing.T, cluster *testcluster.Cluster, expected expectedHealth) {
	t.Helper()
	for _, check := range []func(*testing.T, *testcluster.Cluster) error{
		expected.checkMetrics, expected.checkCommand, expected.checkProbes, expected.checkPage, expected.checkClients,
	} {
		testcluster.WaitUntil(t, func() error { return check(t, cluster) })
	}
}

// classAlerts holds the alerts that fire within the time that checkAlerts covers.
var classAlerts = map[health.Class]string{
	health.ClassUnsafe: "LeasekvMachineUnsafe", health.ClassFailed: "LeasekvMachineFailing", health.ClassDegraded: "LeasekvMachineDegraded",
}

func (e expectedHealth) checkMetrics(t *testing.T, cluster *testcluster.Cluster) error {
	time.Sleep(250 * time.Millisecond) // Retries within the monitor's cache duration would only load the host.
	samples := scrapeCluster(t, cluster)
	expected := map[string]bool{`alertname=~"LeasekvShardNotServing|LeasekvWritesUnavailable"`: !e.canWrite}
	if actual := sumSamples(samples, "can_read") > 0; actual != e.canRead {
		return fmt.Errorf("metrics: expected can_read %t, actual %t", e.canRead, actual)
	}
	expected[fmt.Sprintf(`alertname=~"LeasekvMachine(Unsafe|Failing)",machine!~%q`, strings.Join(e.machines, "|"))] = false
	for _, machine := range e.machines {
		if sumSamples(samples, "problem", fmt.Sprintf("machine=%q", machine), fmt.Sprintf("kind=%q", e.kind)) == 0 {
			return fmt.Errorf("metrics: expected the problem %s on %s", e.kind, machine)
		}
		if name, found := classAlerts[e.kind.GetClass()]; found {
			expected[fmt.Sprintf("alertname=%q,machine=%q", name, machine)] = true
		}
	}
	if e.kind == "" {
		expected[`severity="critical"`] = false
	}
	return checkAlerts(t, samples, expected)
}

func (e expectedHealth) checkCommand(t *testing.T, cluster *testcluster.Cluster) error {
	command := exec.CommandContext(testcluster.NewContext(t), testcluster.GetBinary(t), "status", "--data-dir", string(cluster.Directory))
	output, err := command.CombinedOutput()
	actual := availability{canRead: !bytes.Contains(output, []byte("no reads or writes:")), canWrite: err == nil}
	if actual != e.availability {
		return fmt.Errorf("status: expected %+v, actual %+v:\n%s", e.availability, actual, output)
	}
	patterns := []string{e.kind.FormatWords()}
	for _, machine := range e.machines {
		patterns = append(patterns, `\n`+machine+` +`+e.kind.FormatWords())
	}
	return matchPatterns(string(output), patterns)
}

func (e expectedHealth) checkProbes(t *testing.T, cluster *testcluster.Cluster) error {
	for _, machine := range cluster.Topology.GetMachineNames() {
		expected := map[string]int{"/livez": http.StatusOK}
		if isAtFault := slices.Contains(e.machines, machine); isAtFault && e.kind.IsUnready() {
			expected["/readyz"] = http.StatusServiceUnavailable
		} else if !isAtFault && e.canWrite {
			expected["/readyz"] = http.StatusOK
		}
		for path, expectedCode := range expected {
			if actual, body := fetchURL(t, formatURL(cluster, machine, path)); actual != expectedCode {
				return fmt.Errorf("%s of %s: expected %d, actual %d: %s", path, machine, expectedCode, actual, body)
			}
		}
	}
	return nil
}

func (e expectedHealth) checkPage(t *testing.T, cluster *testcluster.Cluster) error {
	counts := map[bool]int{true: cluster.Topology.ShardCount}
	patterns := []string{
		fmt.Sprintf(`Reads</h2>\s*<p><b>%d of `, counts[e.canRead]), fmt.Sprintf(`Writes</h2>\s*<p><b>%d of `, counts[e.canWrite]), e.kind.FormatWords(),
	}
	for _, machine := range e.machines {
		patterns = append(patterns, `at fault: [^<]*`+machine, machine+": "+e.kind.FormatWords())
	}
	if e.kind == "" {
		patterns = append(patterns, fmt.Sprintf("<b>%[1]d of %[1]d</b> nodes ready", len(cluster.Topology.Nodes)))
	}
	_, page := fetchURL(t, formatURL(cluster, "m1", "/"))
	return matchPatterns(page, patterns)
}

// checkClients compares the reports with the replies to a read and a write on every node.
func (e expectedHealth) checkClients(t *testing.T, cluster *testcluster.Cluster) error {
	isAnswered := func(arguments ...string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), cluster.Topology.RequestTimeout)
		defer cancel()
		var hasSucceeded atomic.Bool
		_ = adminclient.ForEachNode(cluster.Topology.Nodes, func(node topology.Node) error { // Followers redirect.
			connection := respconn.Conn{Address: node.GetClientAddress()}
			defer connection.Close()
			reply, err := connection.Execute(ctx, arguments...)
			if err == nil && reply.Kind != resp.KindError {
				hasSucceeded.Store(true)
				cancel()
			}
			return err
		})
		return hasSucceeded.Load()
	}
	if actual := (availability{isAnswered("GET", "key"), isAnswered("SET", "key", "1")}); actual != e.availability {
		return fmt.Errorf("clients: expected %+v, actual %+v", e.availability, actual)
	}
	return nil
}

func matchPatterns(actual string, patterns []string) error {
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(actual) {
			return fmt.Errorf("expected a match of %q, actual:\n%s", pattern, actual)
		}
	}
	return nil
}
