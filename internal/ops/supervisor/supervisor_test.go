package supervisor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

func TestBackoffDelaysOnlyCrashLoops(t *testing.T) {
	failed, killed := processExit{uptime: time.Second, hasLoaded: true}, processExit{uptime: 200 * time.Millisecond, wasSignaled: true, hasLoaded: true}
	exits := slices.Concat(slices.Repeat([]processExit{killed}, 5), slices.Repeat([]processExit{failed}, 11), []processExit{{uptime: time.Minute, hasLoaded: true}, failed})
	expected := []int64{0, 0, 0, 0, 0, 0, 0, 0, 100, 200, 400, 800, 1600, 3200, 5000, 5000, 0, 0}
	var backoff restartBackoff
	var actual []int64
	for _, exit := range exits {
		actual = append(actual, backoff.computeDelay(exit).Milliseconds())
	}
	if !slices.Equal(expected, actual) {
		t.Errorf("delays in ms: expected %v, actual %v", expected, actual)
	}
}

func TestBackoffGrowsWithTheDurationOfAnUnfinishedLoad(t *testing.T) {
	for _, wasSignaled := range []bool{true, false} {
		exits := slices.Repeat([]processExit{{uptime: 12 * time.Second, wasSignaled: wasSignaled}}, 9)
		var backoff restartBackoff
		var actual []float64
		for _, exit := range append(exits, processExit{uptime: 13 * time.Second, wasSignaled: true, hasLoaded: true}) {
			actual = append(actual, backoff.computeDelay(exit).Seconds())
		}
		require.Equal(t, []float64{0, 0, 0, 3, 6, 12, 24, 48, 48, 0}, actual, "delays in seconds")
	}
}

func TestCopyOutputReturnsCauseWithoutWritableLog(t *testing.T) {
	for output, expected := range map[string]string{
		"level=INFO\nleasekv: disk full\nleasekv: more\n":  "disk full",
		strings.Repeat("x", 10000) + "\npanic: bad\nstack": "panic: bad",
		"level=INFO\n": "",
	} {
		if actual := copyOutput(strings.NewReader(output), filepath.Join(t.TempDir(), "missing", "log")); actual != expected {
			t.Errorf("expected cause %q, actual %q", expected, actual)
		}
	}
}

func TestCopyOutputBoundsTheLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	const line = "0123456789abcde\n"
	copyOutput(strings.NewReader(strings.Repeat(line, 5*maxLogSize/2/len(line))+"end"), path)
	current, _ := os.ReadFile(path)
	previous, _ := os.ReadFile(path + ".1")
	if len(previous) < maxLogSize || len(previous)+len(current) > 2*maxLogSize || !strings.HasSuffix(string(current), line+"end") {
		t.Errorf("expected one full log and the end of the output, actual sizes %d and %d", len(previous), len(current))
	}
}

func TestNodeCommandPassesCountersAndReservedCPUs(t *testing.T) {
	counterFile, err := affinity.CreateCounterFile()
	require.NoError(t, err)
	defer counterFile.Close()
	for _, hasReservedCPUs := range []bool{false, true} {
		s := &supervisor{counterFile: counterFile, hasReservedCPUs: hasReservedCPUs}
		s.cluster.Store(&topology.Cluster{})
		command := s.newNodeCommand(topology.Node{ID: 1})
		require.Equal(t, hasReservedCPUs, slices.Contains(command.Args, "--load-on-all-cpus"))
		require.Contains(t, command.ExtraFiles, counterFile)
	}
}
