package main_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// identityShard is a shard of three nodes, which use the default identity directory.
type identityShard struct {
	*deployment
	nodes         []topology.Node
	processes     [3]*supervisor.Process
	identityFiles [3]identityfile.Path
	directoryIDs  [3]storage.DirectoryID
}

func startIdentityShard(t *testing.T) *identityShard {
	cluster, err := topology.ParseCluster([]byte(testcluster.RequireSuccess(t, "config", "--shards=1", "--replicas=3", "--profile=fixed-1s",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 3)), "127.0.0.1", "127.0.0.1", "127.0.0.1")))
	require.NoError(t, err)
	d := &deployment{t: t, directory: t.TempDir(), clusterFile: filepath.Join(t.TempDir(), "cluster.toml"), client: adminclient.NewClient(cluster)}
	require.NoError(t, os.WriteFile(d.clusterFile, cluster.Format(), 0o600))
	s := &identityShard{deployment: d, nodes: cluster.Nodes}
	s.startNodes(0, 1, 2)
	s.runCommand("init")
	writeKey(t, s.client, 0, "first")
	for index, node := range s.nodes {
		status := getStatus(t, s.client, node)
		s.identityFiles[index], s.directoryIDs[index] = status.Identity.File, status.Replica.DirectoryID
		testcluster.WaitUntil(t, func() error {
			_, err := os.Stat(s.identityFiles[index].GetLogEndPath(s.directoryIDs[index]))
			return err
		})
	}
	return s
}

func (s *identityShard) getNodeDirectory(index int) string {
	return filepath.Join(s.directory, strconv.Itoa(index))
}

func (s *identityShard) startNodes(indexes ...int) {
	for _, index := range indexes {
		s.processes[index] = testcluster.StartCommand(s.t, "node", "--config", s.clusterFile, fmt.Sprint("--id=", s.nodes[index].ID), "--data-dir", s.getNodeDirectory(index))
		testcluster.WaitForOutput(s.t, s.processes[index], "node started")
	}
}

// rebootNodes kills the nodes, and makes their next start the first of a boot.
func (s *identityShard) rebootNodes(indexes ...int) {
	for _, index := range indexes {
		removeBootRecords(s.t, s.client, s.nodes[index])
	}
	for _, index := range indexes {
		s.processes[index].Kill()
	}
}

// blockRecords puts a file in place of the directory of a node's records, which also stops root. The node may create that again in between.
func (s *identityShard) blockRecords(index int) {
	path := s.identityFiles[index].GetLogEndDirectory()
	testcluster.WaitUntil(s.t, func() error { return errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)) })
}

func (s *identityShard) waitForMark(index int, isPresent bool) {
	testcluster.WaitForValue(s.t, fmt.Sprint(isPresent), func() string {
		writeKey(s.t, s.client, 1, "causes a record")
		_, err := os.Stat(filepath.Join(s.getNodeDirectory(index), storage.UnrecordedName))
		return fmt.Sprint(err == nil)
	})
}

// rollBackFollower rolls node 1 back to before a write that only node 0 has too, and starts it with node 2. It calls beforeStart in between.
func (s *identityShard) rollBackFollower(isSnapshotMarked bool, beforeStart func()) {
	s.processes[2].Kill()
	var rollBack func()
	if !isSnapshotMarked {
		rollBack = captureSegments(s.t, s.getNodeDirectory(1))
	}
	s.blockRecords(1)
	if s.waitForMark(1, true); isSnapshotMarked {
		rollBack = captureSegments(s.t, s.getNodeDirectory(1))
	}
	writeKey(s.t, s.client, 0, "second")
	s.rebootNodes(0, 1)
	if rollBack(); !isSnapshotMarked {
		require.NoError(s.t, os.Remove(filepath.Join(s.getNodeDirectory(1), storage.UnrecordedName)))
	}
	beforeStart()
	s.startNodes(1, 2)
}

func (s *identityShard) unblockRecords(index int) {
	require.NoError(s.t, os.Remove(s.identityFiles[index].GetLogEndDirectory()))
}

func TestUnwritableIdentityDirectoryHidesNoRollback(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isSnapshotMarked bool
		beforeStart      func(*identityShard)
	}{
		"failure before the snapshot": {true, func(s *identityShard) { s.unblockRecords(1) }},
		"failure until the start":     {false, func(*identityShard) {}},
		"default directory without a lock": {true, func(s *identityShard) {
			s.unblockRecords(1)
			lockPath := string(s.identityFiles[1]) + ".lock"
			require.NoError(s.t, errors.Join(s.identityFiles[1].StoreLogEnd(s.directoryIDs[1], nil), os.Remove(lockPath), os.Mkdir(lockPath, 0o700)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startIdentityShard(t)
			s.rollBackFollower(test.isSnapshotMarked, func() { test.beforeStart(s) })
			testcluster.WaitForOutput(t, s.processes[1], "cannot rule out a rollback")
			require.True(t, getStatus(t, s.client, s.nodes[1]).Replica.IsRollbackSuspected)
			s.startNodes(0)
			requireKey(t, s.client, 0, "second")
		})
	}
}

func TestShardWithUnwritableIdentityDirectoriesServesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	s := startIdentityShard(t)
	for index := range s.nodes {
		s.blockRecords(index)
	}
	writeKey(t, s.client, 0, "second")
	s.rebootNodes(0, 1, 2)
	s.startNodes(0, 1, 2)
	requireKey(t, s.client, 0, "second")
	s.waitForMark(0, true)
	s.unblockRecords(0)
	s.waitForMark(0, false)
}

// journal/bugs/paused-node-hides-rollback.md.
func TestKnownIssueRollbackIsHiddenByAFailureOfTheIdentityDirectoryThatLeavesNoTrace(t *testing.T) {
	t.Parallel()
	s := startIdentityShard(t)
	s.rollBackFollower(false, func() { s.unblockRecords(1) })
	requireKey(t, s.client, 0, "first")
}
