package supervisor

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

// errClusterFileRefused ends a start without nodes, after the refused cluster file has changed or the context is done.
var errClusterFileRefused = errors.New("the cluster file was refused")

// clusterFileVerdict is the result for one content of the cluster file. It holds until
// the content changes, because a repeated check would pass during an election.
type clusterFileVerdict struct {
	mutex     sync.Mutex
	content   []byte
	isRefused bool
}

// checkInitialClusterFile checks base, which was parsed from content, if the machine has data. After a refusal it
// blocks until the file changes, because a process manager would repeat a failed start until the check passes.
func (s *supervisor) checkInitialClusterFile(ctx context.Context, base *topology.Cluster, content []byte) error {
	s.fileVerdict.content = content
	if !slices.ContainsFunc(s.nodes, s.hasNodeDirectory) {
		return nil // checkForeignLayouts applies.
	}
	unrevised := *base
	unrevised.Revisions = make([]topology.Revision, base.ShardCount)
	learned, err := unrevised.MergeMembersFile(s.Directory.GetMembersFile())
	if err != nil {
		learned = &unrevised // rebuildMembersFile replaces a damaged file.
	}
	if !s.refutesClusterFile(ctx, base, learned) {
		return nil
	}
	for ctx.Err() == nil {
		if current, err := textfile.ReadFile(s.clusterFile, topology.MaxFileSize); err == nil && !bytes.Equal(current, content) {
			break
		}
		clock.SleepUntilDone(ctx, memberPollInterval)
	}
	return errClusterFileRefused
}

// isClusterFileRefused is called before each start of a node, which reads the cluster file anew.
func (s *supervisor) isClusterFileRefused(ctx context.Context) bool {
	if s.machineName == "" {
		return false // This supervisor writes the file.
	}
	verdict := &s.fileVerdict
	verdict.mutex.Lock()
	defer verdict.mutex.Unlock()
	content, err := textfile.ReadFile(s.clusterFile, topology.MaxFileSize)
	if err == nil && !bytes.Equal(content, verdict.content) {
		file, err := topology.LoadCluster(s.clusterFile)
		learned := s.cluster.Load()
		// The node reports an invalid file, or one with other fixed settings. ctx ends with one node, but the verdict is for all.
		verdict.isRefused = err == nil && file.ID == learned.ID && file.ShardCount == learned.ShardCount &&
			s.refutesClusterFile(context.WithoutCancel(ctx), file, learned)
		verdict.content = content
	}
	return verdict.isRefused
}

// refutesClusterFile reports and logs whether running nodes prove that a layout of file is from another
// init or restore. It sends no query for a shard whose revision in file is at most that in learned.
func (s *supervisor) refutesClusterFile(ctx context.Context, file, learned *topology.Cluster) bool {
	candidate := *learned.MergeLayouts(file.ListChangedLayouts()...)
	candidate.Revisions = make([]topology.Revision, file.ShardCount)
	for shard, revision := range file.Revisions {
		if revision.Number > learned.Revisions[shard].Number {
			candidate.Revisions[shard] = revision
		}
	}
	ctx, cancel := context.WithTimeout(ctx, layoutCheckTimeout)
	defer cancel()
	err := s.client.WithCluster(&candidate).CheckRevisionsOfFollowedLeaders(ctx)
	if err != nil {
		s.Logger.Error("the members in the cluster file are from another init or restore: no node starts until that file is replaced by the current one",
			"path", s.clusterFile, "cause", err)
	}
	return err != nil
}
