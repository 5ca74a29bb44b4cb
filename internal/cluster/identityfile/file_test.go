package identityfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestConcurrentUpdatesKeepEveryNode(t *testing.T) {
	const nodeCount = 16
	path, err := GetPath(t.TempDir(), "blue", "m1")
	require.NoError(t, err)
	var group errgroup.Group
	for id := range raft.NodeID(nodeCount) {
		group.Go(func() error {
			_, err := path.UpdateMachine(func(machine identity.Machine) (identity.Machine, error) {
				return machine.RecordNode(id, identity.Node{}), nil
			})
			return err
		})
	}
	require.NoError(t, group.Wait())
	actual, err := path.LoadMachine()
	require.NoError(t, err)
	require.Len(t, actual.Nodes, nodeCount)

	require.NoError(t, os.Truncate(string(path), 20))
	_, err = path.LoadMachine()
	require.ErrorContains(t, err, "machine reset")
	require.NoError(t, path.RemoveFile())
	actual, err = path.LoadMachine()
	require.NoError(t, err)
	require.False(t, actual.IsBound())
}
