package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// diskChange modifies the data directory of a stopped node. backup is an older copy of it.
type diskChange func(ctx context.Context, directory, backup string) error

func runProgram(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

func wipeDirectory(_ context.Context, directory, _ string) error { return os.RemoveAll(directory) }

func restoreBeside(_ context.Context, directory, backup string) error {
	return errors.Join(os.RemoveAll(directory), os.Rename(backup, directory))
}

func restoreOver(ctx context.Context, directory, backup string) error {
	return runProgram(ctx, "cp", "-a", backup+"/.", directory)
}

func restoreWithRsync(ctx context.Context, directory, backup string) error {
	return runProgram(ctx, "rsync", "-a", "--delete", "--ignore-times", backup+"/", directory)
}

// restoreWithRsyncInPlace keeps the inode numbers, and so is the hardest copy to detect.
func restoreWithRsyncInPlace(ctx context.Context, directory, backup string) error {
	return runProgram(ctx, "rsync", "-a", "--delete", "--checksum", "--inplace", "--no-whole-file", backup+"/", directory)
}

func restoreWithTar(ctx context.Context, directory, backup string) error {
	archive := backup + ".tar"
	defer os.Remove(archive)
	if err := runProgram(ctx, "tar", "--format=posix", "-C", backup, "-cf", archive, "."); err != nil {
		return err
	}
	return runProgram(ctx, "tar", "-C", directory, "-xpf", archive)
}

// damageLog applies damage to each log segment that differs from the backup, in the middle of the difference.
func damageLog(damage func(data []byte, offset int) []byte) diskChange {
	return func(_ context.Context, directory, backup string) error {
		names, _ := fs.Glob(os.DirFS(directory), "segment-*") // the pattern is valid
		result := errors.New("no log segment differs from the backup")
		for _, name := range names {
			data, err := os.ReadFile(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			old, err := os.ReadFile(filepath.Join(backup, name))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if offset, found := findMiddleDifference(data, old); found {
				if result = os.WriteFile(filepath.Join(directory, name), damage(data, offset), 0o600); result != nil {
					return result
				}
			}
		}
		return result
	}
}

// findMiddleDifference treats old as padded with zeros.
func findMiddleDifference(data, old []byte) (offset int, found bool) {
	old = append(old, make([]byte, max(0, len(data)-len(old)))...)
	first, last := 0, len(data)-1
	for first <= last && data[first] == old[first] {
		first++
	}
	for first <= last && data[last] == old[last] {
		last--
	}
	return (first + last) / 2, first <= last
}

func flipBit(data []byte, offset int) []byte {
	data[offset] ^= 1
	return data
}

func truncateData(data []byte, offset int) []byte { return data[:offset] }

func (c *localCluster) getBackupPath(node topology.Node) string {
	return filepath.Join(c.rootDirectory, fmt.Sprintf("backup-%d", node.ID))
}

// replaceDisk requires that the node is kept down.
func replaceDisk(description string, change diskChange) faultKind {
	begin := func(ctx context.Context, cluster *localCluster, node topology.Node) error {
		backup := cluster.getBackupPath(node)
		return errors.Join(change(ctx, cluster.Directory.GetNodeDirectory(node.ID), backup), os.RemoveAll(backup))
	}
	return faultKind{description: description, begin: begin, replacesDisk: true}
}

// loseWrites commits writes on a bare majority, applies change to one member of it, and then connects
// that member only to the nodes that lack the writes. They form a majority, but must not elect a leader.
func loseWrites(description string, change diskChange) func(*script) {
	return func(s *script) {
		supporters, laggingNodes := s.splitFollowers()
		target, holders := supporters[0], append([]topology.Node{s.leader}, supporters[1:]...)
		down := s.beginFault(keepDown(), target)
		s.runStep("copy the data directory", func(ctx context.Context) error {
			return runProgram(ctx, "cp", "-a", s.local.Directory.GetNodeDirectory(target.ID), s.local.getBackupPath(target))
		})
		s.endFault(down)
		s.waitUntilHealthy(s.shard)

		partition := s.beginFault(cutLinks(faultapi.DirectionBoth, append([]topology.Node{target}, holders...)...), laggingNodes...)
		s.sleepFor(max(s.scaleTimeout(0.2), 500*time.Millisecond))
		s.retryStep("commit writes that the minority lacks", func(context.Context) error {
			const minEntryCount = 10
			committed := s.getStatus(s.leader).Replica.CommitIndex
			for _, node := range laggingNodes {
				if last := s.getStatus(node).Replica.LastIndex; s.err == nil && committed < last+minEntryCount {
					return fmt.Errorf("the commit index is %d, and node %d holds index %d", committed, node.ID, last)
				}
			}
			return nil
		})

		down = s.beginFault(markOutage(keepDown()), target)
		cut := s.beginFault(markOutage(isolateNodes()), holders...)
		s.holdFault(0, replaceDisk(description, change), target)
		s.endFault(partition)
		s.endFault(down)
		// A restarted node may wait for up to two election timeouts before it votes.
		s.forbidAnswers(history.P6, 3, append([]topology.Node{target}, laggingNodes...)...)
		// The lagging nodes can enter a new term only with the target's pre-vote.
		holderTerm, laggingTerm := s.findHighestTerm(holders), s.findHighestTerm(laggingNodes)
		s.recordExpectation(history.P6, laggingTerm <= holderTerm, "node %d supports no election; the nodes that lack writes went from term %d to %d", target.ID, holderTerm, laggingTerm)
		s.endFault(cut)
		s.waitUntilHealthy(s.shard)
		s.holdFault(0.2, receiveLeadership(), target)
	}
}

func (s *script) findHighestTerm(nodes []topology.Node) (term raft.Term) {
	for _, node := range nodes {
		term = max(term, s.getStatus(node).Replica.Term)
	}
	return term
}

// inlineExecutor runs disk jobs at once, and their callbacks when drained.
type inlineExecutor struct{ callbacks []func() }

func (e *inlineExecutor) Run(work func() error, done func(error)) {
	err := work()
	e.callbacks = append(e.callbacks, func() { done(err) })
}

func (e *inlineExecutor) WriteDurably(file vfs.File, data []byte, offset int64, done func(error)) {
	e.Run(func() error { return file.WriteDurably(data, offset) }, done)
}

func (e *inlineExecutor) runCallbacks() {
	for len(e.callbacks) > 0 {
		callback := e.callbacks[0]
		e.callbacks = e.callbacks[1:]
		callback()
	}
}

const termIncrease = 100

// raiseTerm stores a higher term in the directory of a node that is kept down. Pre-vote prevents
// any network fault from raising a term that far, so this fault alone uses the storage format.
func raiseTerm() faultKind {
	begin := func(_ context.Context, cluster *localCluster, node topology.Node) (err error) {
		executor := &inlineExecutor{}
		store, err := storage.Open(storage.Options{
			FS: vfs.OS, Executor: executor, Directory: cluster.Directory.GetNodeDirectory(node.ID),
			Identity: storage.Identity{ClusterID: cluster.Topology.ID, Shard: node.Shard, Node: node.ID},
		})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		contents, err := store.LoadContents(func([][]byte) error { return nil })
		if err != nil {
			return err
		}
		state := contents.State
		state.Term, state.Vote = state.Term+termIncrease, node.ID
		err = errors.New("the write did not complete")
		store.AppendWrite(&raft.Write{State: state, Commit: contents.Commit}, func(result error) { err = result })
		executor.runCallbacks()
		return err
	}
	return faultKind{description: fmt.Sprintf("term raised by %d", termIncrease), begin: begin}
}
