package demo_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/demo"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestComputeSize(t *testing.T) {
	for _, test := range []struct {
		cpuCount   int
		memorySize uint64
		expected   demo.Size
	}{
		{1, 512 << 20, demo.Size{ShardCount: 2, ThreadCount: 1}},
		{2, 8 << 30, demo.Size{ShardCount: 2, ThreadCount: 1}},
		{8, 16 << 30, demo.Size{ShardCount: 8, ThreadCount: 2}},
		{32, 128 << 30, demo.Size{ShardCount: 64, ThreadCount: 8}},
		{32, 12 << 30, demo.Size{ShardCount: 32, ThreadCount: 8}},
		{192, 512 << 30, demo.Size{ShardCount: 64, ThreadCount: 8}},
	} {
		if actual := demo.ComputeSize(test.cpuCount, test.memorySize); actual != test.expected {
			t.Errorf("%d CPUs and %d bytes: expected %+v, actual %+v", test.cpuCount, test.memorySize, test.expected, actual)
		}
	}
}

// startDemo starts the smallest demonstration, and returns it with its temporary directory's parent.
func startDemo(t *testing.T, duration string) (*supervisor.Process, string) {
	command := exec.Command(testcluster.GetBinary(t), "demo", "--duration", duration)
	parentDirectory := t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+parentDirectory, "GOMAXPROCS=2")
	process, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	return process, parentDirectory
}

// findLeftoverResources returns the demonstration's files, and the processes that name them.
func findLeftoverResources(parentDirectory string) []string {
	remains, _ := filepath.Glob(filepath.Join(parentDirectory, "leasekv-demo-*"))
	commandFiles, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range commandFiles {
		if command, _ := os.ReadFile(file); strings.Contains(string(command), parentDirectory) {
			remains = append(remains, string(command))
		}
	}
	return remains
}

// The default election timeout exceeds the read deadline, so followers must answer.
func TestDemoLosesNoReadWithAMachine(t *testing.T) {
	process, parentDirectory := startDemo(t, "1s")
	if err := process.WaitForExit(testcluster.NewContext(t)); err != nil {
		t.Fatalf("%v\n%s", err, process.GetOutput())
	}
	for _, expected := range []string{"2 shards x 5 nodes", "All shards before the kill", "reads:     0 of", "verdict:   no violation"} {
		if actual := process.GetOutput(); !strings.Contains(actual, expected) {
			t.Errorf("expected %q in the output, actual:\n%s", expected, actual)
		}
	}
	if actual := findLeftoverResources(parentDirectory); len(actual) > 0 {
		t.Errorf("expected no file or process, actual %q", actual)
	}
}

func TestDemoCleansUpAfterSignal(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			process, parentDirectory := startDemo(t, "10m")
			testcluster.WaitForOutput(t, process, "Sending")
			if actual := findLeftoverResources(parentDirectory); len(actual) < 11 {
				t.Fatalf("expected a directory and 10 nodes, actual %q", actual)
			}
			require.NoError(t, syscall.Kill(process.GetProcessID(), signal))
			testcluster.WaitForValue(t, "", func() string { return strings.Join(findLeftoverResources(parentDirectory), " ") })
		})
	}
}
