package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// runScript runs script in the parent of the node's directory, which is named "node".
func (n *testNode) runScript(script string) {
	n.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(n.options.Directory)
	if output, err := command.CombinedOutput(); err != nil {
		n.Fatalf("%s: %v: %s", script, err, output)
	}
}

// removeBootRecord has the effect of a reboot on a stopped node.
func (n *testNode) removeBootRecord() {
	path, err := vfs.GetVolatilePath(n.store.GetDirectoryID().String())
	require.NoError(n, err)
	require.NoError(n, os.Remove(path))
}

// newRealNode returns a running node on the real file system, with space for 60 more batches in its
// segment: between a backup and its restore, nothing else need change.
func newRealNode(t *testing.T) *testNode {
	node := newNode(t, 1, vfs.OS, filepath.Join(t.TempDir(), "node"))
	node.options.SegmentSize = 0
	require.NoError(t, node.restartIntact())
	require.NoError(t, node.adoptSnapshot(5, 100))
	node.executor.runUntilIdle()
	t.Cleanup(node.stopNode)
	return node
}

func TestRealCopyToolsAreDetected(t *testing.T) {
	for name, tool := range map[string]struct {
		backup, restore string
	}{
		"cp -a beside":        {backup: "cp -a node backup", restore: "mv node old; mv backup node"},
		"cp -a after removal": {backup: "cp -a node backup", restore: "rm -r node; cp -a backup node"},
		"cp -a over":          {backup: "cp -a node backup", restore: "cp -a backup/. node/"},
		"cp -a of segments":   {backup: "cp -a node backup", restore: "cp -a backup/segment-* node/"},
		"cp beside":           {backup: "cp -r node backup", restore: "rm -r node; cp -r backup node"},
		"cp over":             {backup: "cp -a node backup", restore: "cp backup/* node/"},
		"rsync -a":            {backup: "rsync -a node/ backup/", restore: "rsync -a --delete backup/ node/"},
		"rsync -r":            {backup: "rsync -a node/ backup/", restore: "rsync -r backup/ node/"},
		"rsync -a inplace":    {backup: "rsync -a node/ backup/", restore: "rsync -a --inplace backup/ node/"},
		"rsync -ac delta":     {backup: "rsync -a node/ backup/", restore: "rsync -ac --inplace --no-whole-file backup/ node/"},
		"rsync -r both":       {backup: "rsync -r node/ backup/", restore: "rsync -rI --inplace backup/ node/"},
		"rsync -r inplace":    {backup: "rsync -a node/ backup/", restore: "rsync -r --inplace backup/ node/"},
		"tar":                 {backup: "tar cf backup.tar node", restore: "tar xf backup.tar"},
		"tar after removal":   {backup: "tar cf backup.tar --format=posix node", restore: "rm -r node; tar xf backup.tar"},
		"tar overwrite":       {backup: "tar cf backup.tar node", restore: "tar xmf backup.tar --overwrite"},
	} {
		for variant, stop := range map[string]struct{ isBackupSealed, restarts, isClean, keepsBootRecord bool }{
			"same process":                 {},
			"earlier process":              {restarts: true},
			"clean stop and chmod":         {isClean: true},
			"sealed backup":                {isBackupSealed: true, restarts: true},
			"sealed backup and clean stop": {isBackupSealed: true, restarts: true, isClean: true},

			"same process, same boot":                 {keepsBootRecord: true},
			"earlier process, same boot":              {restarts: true, keepsBootRecord: true},
			"clean stop and chmod, same boot":         {isClean: true, keepsBootRecord: true},
			"sealed backup, same boot":                {isBackupSealed: true, restarts: true, keepsBootRecord: true},
			"sealed backup and clean stop, same boot": {isBackupSealed: true, restarts: true, isClean: true, keepsBootRecord: true},
		} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				if _, err := exec.LookPath(strings.Fields(tool.backup)[0]); err != nil {
					t.Skip(err)
				}
				t.Parallel()
				node := newRealNode(t)
				if stop.isBackupSealed {
					node.stopCleanly()
				}
				node.runScript(tool.backup)
				expected := node.acknowledged
				expected.State.IsRecovering = true
				if strings.HasPrefix(tool.backup, "rsync") {
					// rsync skips a file whose size and modification time, in seconds, are unchanged.
					time.Sleep(1100 * time.Millisecond)
				}
				if stop.restarts {
					node.stopNode()
					require.NoError(t, node.restartIntact())
				}
				require.NoError(t, node.appendEntries(100))
				expectedCause := "restored copy"
				if stop.isClean {
					node.stopCleanly()
					node.runScript(tool.restore + "; chmod -R g+r node")
					if name == "cp -a of segments" {
						// The sealed manifest is genuine, so it names the lost batch and has the newer hard state.
						expectedCause, expected.State = "lacks the synced batch", node.acknowledged.State
						expected.State.IsRecovering = true
					}
				} else {
					node.stopNode()
					node.runScript(tool.restore)
				}
				if !stop.keepsBootRecord {
					node.removeBootRecord()
				}
				if name == "rsync -r inplace" && variant == "same process" {
					// A power loss can lose the label. Only the write time then reveals this restore, and it is no proof.
					require.NoError(t, unix.Setxattr(node.options.Directory, "user.leasekv", nil, 0))
					_, err := node.openAndLoad()
					require.NoError(t, err)
					require.True(t, node.store.IsRollbackSuspected())
					return
				}
				if actual := node.restartRecovering(expectedCause); !isEqual(expected, actual) || !node.store.GetHardState().IsRecovering {
					t.Fatalf("expected %s from Open and Load, actual %s", describeContents(expected), describeContents(actual))
				}
			})
		}
	}
}

func TestHardLinkCopyIsDetected(t *testing.T) {
	for name, script := range map[string]string{
		"all files": "cp -al node backup",
		// This is what remains if the start is killed before it erases the manifest that it replaced.
		"manifest not erased": "cp -al node backup; cp node/manifest saved",
	} {
		t.Run(name, func(t *testing.T) {
			node := newRealNode(t)
			node.stopCleanly()
			node.runScript(script)
			require.NoError(t, node.restartIntact())
			if name != "all files" {
				require.NoError(t, node.appendEntries(1))
				require.NoError(t, node.appendEntries(1))
			}
			// This batch needs a segment that the copy lacks.
			require.NoError(t, node.appendEntries(4*initialSegmentSize))
			node.stopCleanly()
			node.removeBootRecord()
			node.runScript("rm -r node; mv backup node; test ! -e saved || cp saved node/manifest")
			node.restartRecovering("")
		})
	}
}

func TestRealMaintenanceCommands(t *testing.T) {
	for script, expectsRecovery := range map[string]bool{
		"cp -a node backup; tar cf backup.tar node":   false,
		"mv node moved; mv moved node":                false,
		"chmod 750 node; touch node/notes.txt":        false,
		"chmod -R g+r node":                           true,
		"chown -R $(id -u):$(id -g) node":             true,
		"mkdir links; ln node/segment-* links":        true,
		"truncate -s -100 node/snapshot-*; sync node": true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			node := newRealNode(t)
			node.stopNode()
			// File times advance once per kernel tick.
			time.Sleep(20 * time.Millisecond)
			node.runScript(script)
			node.removeBootRecord()
			if expectsRecovery {
				node.restartRecovering("")
			} else {
				require.NoError(t, node.restartIntact())
			}
		})
	}
}

func TestRealRestartsAreNotTakenForCopies(t *testing.T) {
	node := newNode(t, 1, vfs.OS, filepath.Join(t.TempDir(), "node"))
	for range 10 {
		require.NoError(t, node.runWorkload(20))
		// Background jobs are abandoned, as in a kill.
		require.NoError(t, node.store.Close())
	}
}
