package maintenance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestSupervisorDeletesOnlySavedWritesThatAMajorityDisproves(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Profile: "default"})
	leader, err := cluster.Admin.WaitForLeader(testcluster.NewContext(t), 0)
	require.NoError(t, err)
	status, err := cluster.Admin.GetStatus(testcluster.NewContext(t), leader)
	require.NoError(t, err)
	directory := cluster.Directory.GetNodeDirectory(leader.ID)
	// No process has followed a leader of term 0. That file is examined first.
	unobserved := filepath.Join(directory, "truncated-1-0.txt")
	observed := filepath.Join(directory, fmt.Sprintf("truncated-1000-%d.txt", status.Replica.Term))
	for _, path := range []string{unobserved, observed} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	successor := cluster.Topology.Nodes[(leader.Replica+1)%len(cluster.Topology.Nodes)]
	waitUntil(t, func(context.Context) error {
		_, err := testcluster.RunCommand(t, "transfer", "--data-dir="+string(cluster.Directory), "--all", "--to-machine", successor.Machine)
		return err
	})
	waitUntil(t, func(context.Context) error {
		if _, err := os.Stat(observed); err == nil {
			return fmt.Errorf("%s still exists", observed)
		}
		return nil
	})
	require.FileExists(t, unobserved)
}
