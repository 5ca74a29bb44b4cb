package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// previousReleaseVariable names the release from which a rolling upgrade is supported.
	previousReleaseVariable = "LEASEKV_FIFTH_RELEASE_BINARY"
	// thirdReleaseVariable names the last release without payments, machine services and a configuration group.
	thirdReleaseVariable = "LEASEKV_THIRD_RELEASE_BINARY"
	shardCount           = 2
)

var machineNames = []string{"m1", "m2", "m3", "m4", "m5"}

// binaryPath is the absolute path of one build of leasekv.
type binaryPath string

// getBinaries returns the build that the environment variable names, and that of this checkout.
func getBinaries(t *testing.T, variable string) (released, current binaryPath) {
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("set %s to the absolute path of that release's binary", variable)
	}
	require.True(t, filepath.IsAbs(path), "%s: expected an absolute path, actual %q", variable, path)
	return binaryPath(path), binaryPath(testcluster.GetBinary(t))
}

// runForEachRelease runs test with the builds of 0.1.0 to 0.5.0.
func runForEachRelease(t *testing.T, test func(t *testing.T, released, current binaryPath)) {
	for _, variable := range []string{
		"LEASEKV_FIRST_RELEASE_BINARY", "LEASEKV_SECOND_RELEASE_BINARY", thirdReleaseVariable, "LEASEKV_FOURTH_RELEASE_BINARY", previousReleaseVariable,
	} {
		t.Run(variable, func(t *testing.T) {
			released, current := getBinaries(t, variable)
			test(t, released, current)
		})
	}
}

// memberStatus is a subset of the output of leasekv status --json.
type memberStatus struct {
	ID      int
	Machine string
	Status  *struct {
		Metrics struct{ Events map[string]int }
		Replica struct {
			IsRecovering            bool                `json:"is_recovering"`
			AppliedIndex            uint64              `json:"applied_index"`
			SnapshotIndex           uint64              `json:"snapshot_index"`
			FeatureVersion          raft.FeatureVersion `json:"feature_version"`
			SupportedFeatureVersion raft.FeatureVersion `json:"supported_feature_version"`
			Role                    raft.Role
			LeasePromise            time.Duration `json:"lease_promise_ns"`
			Divergences             []json.RawMessage
			SealedIDs               kv.SealedStatistics `json:"sealed_ids"`
		}
	}
}

type shardStatus struct {
	Members []memberStatus
}

// cluster is one leasekv machine process for each of machineNames, each with its own installed binary.
type cluster struct {
	t         *testing.T
	directory string
	basePort  int
	// statusBinary is the last installed one, because a command refuses the nodes of much older releases.
	statusBinary binaryPath
	supervisors  map[string]*supervisor.Process
}

// startCluster starts uninitialized machines that run binary, with the cluster file that it generates.
func startCluster(t *testing.T, binary binaryPath, configFlags ...string) *cluster {
	c := &cluster{
		t: t, directory: t.TempDir(), supervisors: map[string]*supervisor.Process{},
		basePort: testcluster.ReservePorts(t, shardCount*len(machineNames)),
	}
	arguments := append([]string{
		"config", "--shards", strconv.Itoa(shardCount), "--profile", "fast", "--rebalance-delay", "1h", "--base-port", strconv.Itoa(c.basePort),
		"--read-mode", "lease", // Both releases read the file.
	}, slices.Concat(configFlags, slices.Repeat([]string{"127.0.0.1"}, len(machineNames)))...)
	content, err := exec.Command(string(binary), arguments...).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("cluster.toml"), content, 0o600))
	t.Cleanup(c.stopAndLogOutput)
	for _, machine := range machineNames {
		c.installBinary(machine, binary)
		c.startMachine(machine)
	}
	return c
}

func (c *cluster) stopAndLogOutput() {
	const maxLoggedSize = 3 << 10
	for _, process := range c.supervisors {
		_ = process.Stop() // stopMachine checks the exit status where it matters.
	}
	paths, _ := filepath.Glob(c.getPath("*/logs/*.log"))
	for _, path := range paths {
		if output, err := os.ReadFile(path); err == nil && c.t.Failed() {
			c.t.Logf("end of %s:\n%s", path, output[max(0, len(output)-maxLoggedSize):])
		}
	}
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

// installBinary replaces the machine's binary atomically, as a package manager does.
func (c *cluster) installBinary(machine string, binary binaryPath) {
	c.statusBinary = binary
	content, err := os.ReadFile(string(binary))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getPath("staged-binary"), content, 0o700))
	require.NoError(c.t, os.Rename(c.getPath("staged-binary"), c.getPath("leasekv-"+machine)))
}

func (c *cluster) startMachine(machine string) {
	command := exec.Command(c.getPath("leasekv-"+machine),
		"machine", "--config", c.getPath("cluster.toml"), "--name", machine, "--data-dir", c.getPath(machine), "--enable-faults")
	command.Env = append(command.Environ(), testcluster.FormatStateVariable(c.t))
	process, err := supervisor.StartCommand(command)
	require.NoError(c.t, err)
	c.supervisors[machine] = process
	require.NoError(c.t, process.WaitUntilReady(testcluster.NewContext(c.t)))
}

func (c *cluster) stopMachine(machine string) {
	require.NoError(c.t, c.supervisors[machine].Stop())
}

// runCommand returns the standard output of an operator's command.
func (c *cluster) runCommand(binary binaryPath, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(testcluster.NewContext(c.t), string(binary), append(arguments, "--config", c.getPath("cluster.toml"))...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %.2000s%s", command, err, output, &errorOutput)
	}
	return output, nil
}

func (c *cluster) requireSuccess(binary binaryPath, arguments ...string) {
	c.t.Helper()
	_, err := c.runCommand(binary, arguments...)
	require.NoError(c.t, err)
}

// transferLeaders requires that a transfer which the leader accepts succeeds. It retries only after
// ErrNoTransferTarget, because a restarted target may not have acknowledged an append yet.
func (c *cluster) transferLeaders(binary binaryPath, machine string) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		_, err := c.runCommand(binary, "transfer", "--all", "--to-machine", machine)
		if err != nil {
			require.ErrorContains(c.t, err, raft.ErrNoTransferTarget.Error())
		}
		return err
	})
}

// waitForMembers waits until all shards serve, and every member responds and passes check.
func (c *cluster) waitForMembers(check func(shard int, member memberStatus) error) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		output, err := c.runCommand(c.statusBinary, "status", "--json")
		if err != nil {
			return err
		}
		var status struct{ Shards []shardStatus }
		require.NoError(c.t, json.Unmarshal(output, &status))
		require.Len(c.t, status.Shards, shardCount)
		for index, shard := range status.Shards {
			for _, member := range shard.Members {
				if member.Status == nil || member.Status.Replica.IsRecovering {
					return fmt.Errorf("node %d is unreachable or recovering", member.ID)
				}
				require.Empty(c.t, member.Status.Replica.Divergences, "divergences reported by node %d", member.ID)
				if err := check(index, member); err != nil {
					return fmt.Errorf("node %d: %w", member.ID, err)
				}
			}
		}
		return nil
	})
}

// waitForCatchUp waits until every member has applied what any member of its shard had applied at the call.
func (c *cluster) waitForCatchUp() {
	c.t.Helper()
	var targetIndexes [shardCount]uint64
	c.waitForMembers(func(shard int, member memberStatus) error {
		targetIndexes[shard] = max(targetIndexes[shard], member.Status.Replica.AppliedIndex)
		return nil
	})
	c.waitForMembers(func(shard int, member memberStatus) error {
		if actual := member.Status.Replica.AppliedIndex; actual < targetIndexes[shard] {
			return fmt.Errorf("expected applied_index of at least %d, actual %d", targetIndexes[shard], actual)
		}
		return nil
	})
}

// waitForSupportedFeatureVersion waits until all members, which run one build, have committed the feature version that it supports.
func (c *cluster) waitForSupportedFeatureVersion() (version raft.FeatureVersion) {
	c.t.Helper()
	c.waitForMembers(func(_ int, member memberStatus) error {
		replica := member.Status.Replica
		if version = replica.SupportedFeatureVersion; replica.FeatureVersion != version {
			return fmt.Errorf("feature_version is %d, and supported_feature_version is %d", replica.FeatureVersion, version)
		}
		return nil
	})
	return version
}

func (c *cluster) waitForNewestFeatureVersion() {
	c.t.Helper()
	require.Equal(c.t, raft.NewestFeatureVersion, c.waitForSupportedFeatureVersion())
}
