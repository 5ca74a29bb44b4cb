package redisclients_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func requireProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%s must be installed when CI=true: %v", name, err)
	} else if err != nil {
		t.Skipf("%s is not on PATH: install redis-tools to run this test", name)
	}
}

// runProgram runs a Redis tool against node and returns its output.
func runProgram(t *testing.T, name string, node topology.Node, input string, arguments ...string) string {
	t.Helper()
	arguments = append([]string{"-h", node.Host, "-p", strconv.Itoa(node.ClientPort)}, arguments...)
	command := exec.CommandContext(testcluster.NewContext(t), name, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestRedisCLI(t *testing.T) {
	requireProgram(t, "redis-cli")
	cluster := startCluster(t, topology.ReadModeLease)
	for index, node := range cluster.Topology.Nodes {
		key, protocolFlag := fmt.Sprint("card:", index), []string{"-2", "-3"}[index%2]
		checkEqual(t, "SET", "OK", runProgram(t, "redis-cli", node, "", "-c", protocolFlag, "SET", key, "100"))
		checkEqual(t, "DEBIT", "1\n70", runProgram(t, "redis-cli", node, "", "-c", protocolFlag, "DEBIT", key, "30", "id"))
		checkEqual(t, "GET", "70", runProgram(t, "redis-cli", node, "", "-c", protocolFlag, "GET", key))
	}

	leader := cluster.WaitForLeader(0) // owns the hash tag b
	const lineCount = 10_000
	output := runProgram(t, "redis-cli", leader, "\xef\xbb\xbf"+strings.Repeat("INCR {b}counter\r\n", lineCount), "--pipe")
	checkEqual(t, "summary in "+output, true, strings.HasSuffix(output, fmt.Sprint("errors: 0, replies: ", lineCount)))
	checkEqual(t, "GET from standard input", fmt.Sprint(lineCount), runProgram(t, "redis-cli", leader, "GET {b}counter\n", "-c"))
	checkEqual(t, "--scan", "{b}counter", runProgram(t, "redis-cli", leader, "", "--scan", "--pattern", "{b}*"))
}

// redis-benchmark counts an error reply as a completed request, so the nodes' counters are checked instead.
func TestRedisBenchmark(t *testing.T) {
	requireProgram(t, "redis-benchmark")
	cluster := startCluster(t, topology.ReadModeLease)
	const requestCount = 2000
	output := runProgram(t, "redis-benchmark", cluster.Topology.Nodes[1], "",
		"--cluster", "-t", "ping,set,get,incr,mset", "-n", fmt.Sprint(requestCount), "-c", "12", "-P", "4", "-r", "1000", "-q")
	checkEqual(t, "completed tests in "+output, 6, strings.Count(output, "requests per second"))
	checkEqual(t, "warning in "+output, false, strings.Contains(output, "WARN") || strings.Contains(output, "Error"))
	for _, name := range []string{"invalid_requests", "redirects", "refused_reads", "refused_writes", "uncertain_writes"} {
		checkEqual(t, name, 0, sumCounter(t, cluster, name))
	}
	for name, minimum := range map[string]int{"lease_reads": requestCount, "applied_writes": 3 * requestCount} {
		if actual := sumCounter(t, cluster, name); actual < minimum {
			t.Errorf("%s: expected at least %d, actual %d", name, minimum, actual)
		}
	}
}
