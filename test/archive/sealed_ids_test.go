package archive_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	sealedCardCount, roundsPerCard = 64, 40
	// sealingLimit makes a shard seal about a thousand request IDs at a time.
	sealingLimit = "--memory-limit-mib=1"
)

// listCardCommands returns commands with request IDs, of which some change a payment from long before.
func listCardCommands(card int) (commands []string) {
	for round := range roundsPerCard {
		commands = append(commands,
			fmt.Sprintf("DEBIT card:%d 3 debit%d", card, round),
			fmt.Sprintf("AUTHORIZE 1 card:%d 10 order%d HOLD 3600", card, round),
			fmt.Sprintf("CAPTURE card:%d order%d 7 capture%d", card, round, round))
	}
	return append(commands, fmt.Sprintf("VOID card:%d debit0 void", card), fmt.Sprintf("CAPTURE card:%d order0 5 late", card))
}

// sendCardCommands returns the replies to the commands of each card, and then to reads of their results.
func (f *fixture) sendCardCommands() [][]client.Reply {
	replies, ctx := make([][]client.Reply, sealedCardCount), testcluster.NewContext(f.t)
	var senders errgroup.Group
	for card := range replies {
		senders.Go(func() error {
			for _, command := range append(listCardCommands(card), fmt.Sprintf("OUTCOME card:%d debit0", card),
				fmt.Sprintf("OUTCOME card:%d order0", card), fmt.Sprintf("OUTCOME card:%d debit1", card), fmt.Sprint("GET card:", card)) {
				reply, err := f.store.Execute(ctx, strings.Fields(command)...)
				if err != nil {
					return fmt.Errorf("%s: %w", command, err)
				}
				// The elements of an array keep the encoding of their connection.
				reply.Bytes = bytes.ReplaceAll(reply.Bytes, []byte("$-1\r\n"), []byte("_\r\n"))
				replies[card] = append(replies[card], reply)
			}
			return nil
		})
	}
	require.NoError(f.t, senders.Wait())
	return replies
}

func (f *fixture) waitForStatus(node topology.Node, isExpected func(*adminapi.NodeStatus) bool) {
	testcluster.WaitUntil(f.t, func() error {
		status, err := f.Admin.GetStatus(f.t.Context(), node)
		if err == nil && !isExpected(&status) {
			return fmt.Errorf("node %d has the unexpected status %+v", node.ID, status)
		}
		return err
	})
}

func TestSealedIDsAreRepeatedAfterDamageMovesAndRestores(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{Arguments: []string{sealingLimit, "--feed-size-mib=8"}}, "--archive", t.TempDir())
	for card := range sealedCardCount {
		f.executeCommands(fmt.Sprint("SET card:", card, " 1000"))
	}
	expected := f.sendCardCommands()
	require.Equal(t, fmt.Sprint(1000-10*roundsPerCard+3-5), string(expected[0][len(expected[0])-1].Bytes))
	require.Equal(t, expected, f.sendCardCommands())
	leader := f.WaitForLeader(0)
	f.waitForStatus(leader, func(status *adminapi.NodeStatus) bool {
		return status.Replica.SealedIDs.SetCount > 2 && status.Replica.IDPageReadCount > 0 && status.Replica.SealedIDs.BlockingReadCount == 0
	})

	// Nothing looks up an ID, so only the scrub can notice this.
	before, err := f.Admin.GetStatus(t.Context(), leader)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(f.Directory.GetNodeDirectory(leader.ID), "ids-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	f.waitForStatus(leader, func(status *adminapi.NodeStatus) bool {
		return status.Replica.DirectoryID != before.Replica.DirectoryID && !status.Replica.IsRecovering && status.Replica.SealedIDs.SetCount >= before.Replica.SealedIDs.SetCount
	})

	f.startArchiver()
	f.waitUntilArchived()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(f.Directory), "--output", backupDirectory)
	exportPath := filepath.Join(t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(t, "export", "--data-dir", string(f.Directory), "--output", exportPath)
	exported, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	require.Equal(t, sealedCardCount, strings.Count(string(exported), fmt.Sprintf(",%d,1000,", 1000-10*roundsPerCard+3-5)))
	require.NoError(t, f.Process.Stop())
	f.Reopen()
	testcluster.RequireSuccess(t, "shard", "resize", "2", "--data-dir", string(f.Directory), "--base-port", fmt.Sprint(testcluster.ReservePorts(t, 3)))
	require.Equal(t, expected, f.sendCardCommands())

	for _, restore := range []struct {
		shardCount int
		arguments  []string
	}{{1, []string{"--input", backupDirectory}}, {2, []string{"--input", backupDirectory}}, {1, append([]string{"--time", "latest"}, f.archiveFlags...)}} {
		restored := startFixture(t, testcluster.Options{ShardCount: restore.shardCount, ReplicaCount: 1})
		testcluster.RequireSuccess(t, append([]string{"restore", "--data-dir", string(restored.Directory)}, restore.arguments...)...)
		require.Equal(t, expected, restored.sendCardCommands(), restore)
	}
}
