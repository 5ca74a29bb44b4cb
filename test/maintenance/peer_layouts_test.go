package maintenance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// The first cluster file lists one running node, which is empty. Only m5 still holds the layout.
func TestEmptyJoinedMachineFindsItsNodeThroughAnEmptyMember(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	firstFile := filepath.Join(t.TempDir(), "first.toml")
	require.NoError(t, os.WriteFile(firstFile, loadCluster(t, clusterFile).Format(), 0o600))
	for source, destination := range map[string]string{"m2": "m4", "m3": "m5"} {
		machines[destination] = startMachine(t, clusterFile, destination, "--join")
		testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from", source, destination+"=127.0.0.1")
		require.NoError(t, machines[source].Stop())
	}
	for _, name := range []string{"m1", "m4"} {
		machines[name].Kill()
	}
	require.NoError(t, machines["m5"].Stop())
	startMachine(t, firstFile, "m1")
	startMachine(t, firstFile, "m4", "--join")
	startMachine(t, clusterFile, "m5")

	current := loadCluster(t, clusterFile)
	_, err := adminclient.NewClient(current).WaitForNodes(testcluster.NewContext(t), current.GetMachineNodes("m4"))
	require.NoError(t, err)
}

// The first cluster file gives m3 a former node, and does not list m4, which alone holds data.
func TestWipedMachineReplacesItsFormerNodeOnlyForRecover(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"recover", "init"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			clusterFile, machines := startMachines(t, 1, false)
			first, firstFile := loadCluster(t, clusterFile), filepath.Join(t.TempDir(), "first.toml")
			require.NoError(t, os.WriteFile(firstFile, first.Format(), 0o600))
			machines["m4"] = startMachine(t, clusterFile, "m4", "--join")
			for _, move := range [][2]string{{"m3", "m4=127.0.0.1"}, {"m2", "m3"}} {
				testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from", move[0], move[1])
			}
			current, client := loadCluster(t, clusterFile), adminclient.NewClient(first)
			expected := fmt.Sprint(current.SumRevisions())
			testcluster.WaitForValue(t, expected, func() string {
				layout, _ := client.FetchLayout(t.Context(), current.GetMachineNodes("m4")[0])
				return fmt.Sprint(layout.Revision.Number)
			})
			require.NoError(t, machines["m3"].Stop())
			delete(machines, "m3")
			syncSurvivorLog(t, current, "m4")
			for _, machine := range machines {
				require.NoError(t, machine.Stop())
			}
			for _, name := range first.GetMachineNames() {
				machines[name] = startMachine(t, firstFile, name)
			}
			survivor := startMachine(t, clusterFile, "m4")
			testcluster.WaitUntil(t, func() error {
				if client.CheckStatedMembers(client.WithPeerLayouts(t.Context())) == nil {
					return errors.New("m4 has stated no layout")
				}
				return nil
			})
			expectRefusal(t, "start the missing nodes", "recover", "--config", clusterFile)
			// With firstFile, m4 may be from an earlier init.
			expectRefusal(t, "start the missing nodes", "recover", "--config", firstFile, "--force")
			discovered, err := client.DiscoverCluster(t.Context())
			require.NoError(t, err)
			require.Equal(t, first.Nodes, discovered.Nodes, "the wiped machines must take no document before recover --force with a file that lists its members")

			if command == "recover" {
				testcluster.WaitUntil(t, func() error {
					_, err := testcluster.RunCommand(t, "recover", "--config", clusterFile, "--force")
					return err
				})
				require.NoError(t, client.WithCluster(current).WaitUntilServing(testcluster.NewContext(t)))
				return
			}
			// A recover that fails without m3 must not affect the other machines.
			require.NoError(t, machines["m3"].Stop())
			expectRefusal(t, "start the missing nodes", "recover", "--config", clusterFile, "--force")
			require.NoError(t, survivor.Stop())
			testcluster.WaitUntil(t, func() error { return client.CheckStatedMembers(client.WithPeerLayouts(t.Context())) })
			for _, name := range first.GetMachineNames() {
				require.NoError(t, machines[name].Stop())
				testcluster.RequireSuccess(t, "machine", "reset", "--config", firstFile, "--name", name)
				startMachine(t, firstFile, name)
			}
			testcluster.WaitUntil(t, func() error {
				_, err := testcluster.RunCommand(t, "init", "--config", firstFile)
				return err
			})
		})
	}
}

// syncSurvivorLog makes the node of machineName store the committed members. One of the other two voters must be
// stopped, so that each write needs that node's sync.
func syncSurvivorLog(t *testing.T, current *topology.Cluster, machineName string) {
	t.Helper()
	client := adminclient.NewClient(current)
	// The stored commit index lags by one batch, so the node stores that of a removal only with later writes.
	for keyCount := 1; keyCount <= 3; keyCount++ {
		waitUntil(t, func(ctx context.Context) error {
			leader, err := client.FindLeader(ctx, 0)
			if err == nil {
				_, err = sendCommand(ctx, leader, "SET", fmt.Sprint("key", keyCount), "value")
			}
			return err
		})
		testcluster.WaitForValue(t, fmt.Sprint(keyCount), func() string {
			inventory, _ := client.GetInventory(t.Context(), current.GetMachineNodes(machineName)[0])
			return fmt.Sprint(inventory.Status.KeyCount)
		})
	}
}

// The responses are the same if m4 is from an earlier init, and m3, which is down, holds the current data.
func TestRecoverFromAnUnlistedNodeRequiresTheListedVoters(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	first, firstFile := loadCluster(t, clusterFile), filepath.Join(t.TempDir(), "first.toml")
	require.NoError(t, os.WriteFile(firstFile, first.Format(), 0o600))
	machines["m4"] = startMachine(t, clusterFile, "m4", "--join")
	testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from=m3", "m4=127.0.0.1")
	current := loadCluster(t, clusterFile)
	require.NoError(t, machines["m2"].Stop())
	delete(machines, "m2")
	syncSurvivorLog(t, current, "m4")
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	startMachine(t, firstFile, "m1")
	startMachine(t, firstFile, "m2")
	startMachine(t, clusterFile, "m4")

	const expected = "voters of that file (3) do not respond"
	testcluster.WaitUntil(t, func() error {
		if actual := fmt.Sprint(testcluster.RunCommand(t, "recover", "--config", firstFile)); !strings.Contains(actual, expected) {
			return fmt.Errorf("expected %q in %q", expected, actual)
		}
		return nil
	})
	expectRefusal(t, expected, "recover", "--config", firstFile, "--force")
	output := testcluster.RequireSuccess(t, "recover", "--config", firstFile, "--force", "--remove-unreachable")
	require.Contains(t, output, "from the log of node 4")
	require.NotContains(t, output, "will have only")
}

// The responses are the same if m1 runs on its directory of an earlier init, and m3, which is down, holds the current data.
func TestRecoverFromAListedNodeRequiresTheVotersThatItsLogHasRemoved(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	firstFile := filepath.Join(t.TempDir(), "first.toml")
	require.NoError(t, os.WriteFile(firstFile, loadCluster(t, clusterFile).WithIncarnation(0).Format(), 0o600))
	incarnationFile := filepath.Join(t.TempDir(), "incarnation.toml")
	require.NoError(t, os.WriteFile(incarnationFile, loadCluster(t, clusterFile).Format(), 0o600))
	machines["m4"] = startMachine(t, clusterFile, "m4", "--join")
	testcluster.RequireSuccess(t, "member", "move", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from=m3", "m4=127.0.0.1")
	current := loadCluster(t, clusterFile)
	require.NoError(t, machines["m2"].Stop())
	require.NoError(t, machines["m3"].Stop())
	syncSurvivorLog(t, current, "m1")
	require.NoError(t, machines["m4"].Stop())
	require.NoError(t, machines["m1"].Stop())
	currentFile := filepath.Join(t.TempDir(), "current.toml")
	require.NoError(t, os.WriteFile(currentFile, current.Format(), 0o600))
	startMachine(t, clusterFile, "m1")
	startMachine(t, currentFile, "m2")
	startMachine(t, currentFile, "m4")

	expectRefusal(t, "voters of that file (3) do not respond", "recover", "--config", firstFile, "--force")
	// This file is as old, but its incarnation rules out an earlier init.
	require.Contains(t, testcluster.RequireSuccess(t, "recover", "--config", incarnationFile, "--force"), "from the log of node 1")
}

// Only the empty nodes of shard 0 hear from the members of shard 1, none of which the first cluster file lists.
func TestFirstClusterFileCannotReplaceAShardThatHasMoved(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 2, false)
	first, firstFile, backupDirectory := loadCluster(t, clusterFile), filepath.Join(t.TempDir(), "first.toml"), t.TempDir()
	require.NoError(t, os.WriteFile(firstFile, first.Format(), 0o600))
	testcluster.RequireSuccess(t, "backup", "--config", clusterFile, "--output", backupDirectory)
	expectReply := func(expected string, arguments ...string) {
		waitUntil(t, func(ctx context.Context) error {
			leader, err := adminclient.NewClient(loadCluster(t, clusterFile)).FindLeader(ctx, 1)
			if err != nil {
				return err
			}
			if actual, err := sendCommand(ctx, leader, arguments...); actual != expected {
				return errors.Join(fmt.Errorf("expected %q, actual %q", expected, actual), err)
			}
			return nil
		})
	}
	expectReply("OK", "SET", "key", "kept")
	for id := 4; id <= 6; id++ {
		name := fmt.Sprint("m", id)
		startMachine(t, clusterFile, name, "--join")
		testcluster.RequireSuccess(t, "member", "replace", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), fmt.Sprint("--node=", id), name+"=127.0.0.1")
	}
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	for name := range machines {
		startMachine(t, firstFile, name)
	}
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "recover", "--config", firstFile, "--shard=1")
		return err
	})

	require.Contains(t, testcluster.RequireSuccess(t, "recover", "--config", firstFile, "--shard=1", "--force", "--start-empty"), "no shard needs recovery")
	expectRefusal(t, "never overwrites data", "restore", "--config", firstFile, "--shard=1", "--input", backupDirectory)
	expectRefusal(t, "a member that the cluster file lacks", "init", "--config", firstFile)
	expectReply("kept", "GET", "key")
}

// A node states its layout only once it has loaded its log.
func TestFirstClusterFileCannotReplaceTheDataOfALoadingMember(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, false)
	firstFile, backupDirectory := filepath.Join(t.TempDir(), "first.toml"), t.TempDir()
	require.NoError(t, os.WriteFile(firstFile, loadCluster(t, clusterFile).Format(), 0o600))
	testcluster.RequireSuccess(t, "backup", "--config", clusterFile, "--output", backupDirectory)
	joined := startMachine(t, clusterFile, "m4", "--join", "--enable-faults")
	testcluster.RequireSuccess(t, "member", "add", "--config", clusterFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--shard=0", "m4=127.0.0.1")
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	testcluster.RequireSuccess(t, "fault", "disk", "--config", clusterFile, "--machine=m4", "--delay=1m")
	testcluster.RequireSuccess(t, "fault", "kill", "--config", clusterFile, "--machine=m4")
	for name := range machines {
		startMachine(t, firstFile, name)
	}
	const expected = "node 4 is running and may hold data"
	testcluster.WaitUntil(t, func() error {
		if actual := fmt.Sprint(testcluster.RunCommand(t, "recover", "--config", firstFile)); !strings.Contains(actual, expected) {
			return fmt.Errorf("expected %q in %q", expected, actual)
		}
		return nil
	})
	expectRefusal(t, expected, "recover", "--config", firstFile, "--force", "--start-empty")
	expectRefusal(t, expected, "restore", "--config", firstFile, "--input", backupDirectory)
	expectRefusal(t, expected, "init", "--config", firstFile)

	joined.Kill()
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, "restore", "--config", firstFile, "--input", backupDirectory)
		return err
	})
}
