package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// nodeStartTimeout is the wait for the nodes of a cluster that was just started.
const nodeStartTimeout = 30 * time.Second

// ErrHasData means that a member of a shard to restore holds keys or request IDs.
var ErrHasData = errors.New("restore never overwrites data")

var errNotRunning = errors.New("restore needs every node to be running")

var errIncomplete = errors.New("the restore is incomplete, and the shards that it has not loaded do not serve: run it again")

// RestoreOptions configures RestoreShards. A restore of some shards of a serving cluster ignores Settings and ConfigureCluster.
type RestoreOptions struct {
	Options
	// Settings are those that ConfigureCluster brings into force.
	Settings topology.Settings
	// ConfigureCluster, unless nil, runs while every shard is fenced and none has data. layouts is indexed by shard.
	ConfigureCluster func(ctx context.Context, client *adminclient.Client, layouts []topology.Layout) error
}

// RestoreShards loads the backup into shards, or into all shards if that is empty, and waits until they
// serve. All their nodes must be running and hold no data; otherwise it modifies nothing.
//
// It fences every shard before it loads any, so that none answers from an empty state meanwhile.
func (b *Backup) RestoreShards(ctx context.Context, options RestoreOptions, shards []int) error {
	isFullRestore := len(shards) == 0
	shards = selectShards(options.Client.GetCluster(), shards)
	if !isFullRestore && !b.continuesFullRestore(ctx, options.Client, shards) {
		options.Settings, options.ConfigureCluster = nil, nil
	}
	cluster := options.Client.GetCluster()
	if len(options.Settings) > 0 {
		var err error
		if cluster, err = cluster.WithSettings(options.Settings); err != nil {
			return fmt.Errorf("the backup's settings do not suit this cluster; nothing was modified: %w", err)
		}
	}
	if err := b.checkMemoryLimit(ctx, cluster, options.Concurrency, shards); err != nil {
		return err
	}
	// The first inspection waits for the nodes to start.
	if _, err := inspectTargets(ctx, options.Client, shards); err != nil {
		return err
	}
	options.Client = AwaitPeerLayouts(ctx, options.Client)
	targets, err := inspectTargets(ctx, options.Client, shards)
	if err == nil {
		err = b.checkFeatureSupport(targets, shards)
	}
	if err != nil {
		return err
	}
	if err := b.checkMembersAreCurrent(ctx, options.Client, shards, targets, isFullRestore); err != nil {
		return fmt.Errorf("nothing was modified, because the shards may have members that this command does not know: %w", err)
	}
	if !isFullRestore && options.ConfigureCluster == nil {
		for _, shard := range shards {
			if err := targets[shard].reviseAddresses(ctx, options.Client); err != nil {
				return fmt.Errorf("shard %d: %w; nothing was modified", shard, err)
			}
		}
	}
	return b.restoreTargets(ctx, options, shards, targets)
}

// checkFeatureSupport keeps the data from serving at a lower feature version than its records or its configuration group need.
func (b *Backup) checkFeatureSupport(targets []restoreTarget, shards []int) error {
	version, err := b.findRequiredVersion()
	if err != nil {
		return err
	}
	for _, shard := range shards {
		if err := findCommonFeatureVersion(targets[shard].members).CheckSupport(version); err != nil {
			return fmt.Errorf("shard %d has a member that cannot hold the backup; nothing was modified: %w", shard, err)
		}
	}
	return nil
}

// restoreTargets leaves a shard that has received a write since the inspection serving, with that write.
func (b *Backup) restoreTargets(ctx context.Context, options RestoreOptions, shards []int, targets []restoreTarget) error {
	if err := b.chooseHistories(ctx, options.Client, shards, targets); err != nil {
		return err
	}
	if err := b.selectRestoredSlots(ctx, options.Client, shards, targets); err != nil {
		return err
	}
	options.Client = options.Client.WithIncarnation(targets[shards[0]].history.Origin)
	client := options.Client
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		return targets[shard].fenceShard(ctx, client)
	})
	var emptyShards, writtenShards []int
	for _, shard := range shards {
		if targets[shard].isWritten {
			writtenShards = append(writtenShards, shard)
		} else {
			emptyShards = append(emptyShards, shard)
		}
	}
	if err == nil && options.ConfigureCluster != nil && len(emptyShards) > 0 {
		err = options.ConfigureCluster(ctx, client, listLayouts(client.GetCluster(), shards, targets))
	}
	if err == nil {
		err = recordRevisedLayouts(ctx, client, emptyShards, targets)
	}
	if err == nil {
		err = b.loadShards(ctx, options.Options, emptyShards, targets)
	} else {
		err = errors.Join(err, errIncomplete)
	}
	// A written shard may have a new epoch too.
	if b.NeedsReassignment = err == nil && targets[shards[0]].needsSlotTable || len(writtenShards) > 0; len(writtenShards) > 0 {
		err = errors.Join(err, fmt.Errorf("shards %[1]s received writes while the restore began; they keep those writes and were not restored: "+
			"stop the writers, empty the data directories of these shards, and restore with --shard %[1]s", formatShards(writtenShards)))
	}
	return err
}

// listLayouts returns the layout of each shard of cluster, as the restore of shards leaves it.
func listLayouts(cluster *topology.Cluster, shards []int, targets []restoreTarget) (layouts []topology.Layout) {
	for shard := range cluster.ShardCount {
		if layouts = append(layouts, cluster.GetLayout(shard)); slices.Contains(shards, shard) {
			layouts[shard] = targets[shard].layout
		}
	}
	return layouts
}

func (b *Backup) loadShards(ctx context.Context, options Options, shards []int, targets []restoreTarget) error {
	client := options.Client
	err := runForShards(ctx, shards, options.Concurrency, func(ctx context.Context, shard int) error {
		return b.seedShard(ctx, options, targets[shard])
	})
	if err != nil {
		return errors.Join(err, errIncomplete)
	}
	return runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		target := &targets[shard]
		return waitForEpoch(ctx, client, target.layout, target.epoch, target.layout.PreferredLeader)
	})
}

// restoreTarget is a shard that receives data. Its epoch is set once its members are fenced.
type restoreTarget struct {
	shardSurvey
	members        []Member
	minEpoch       raft.Epoch
	epoch          epochIdentity
	history        raft.History
	slots          slot.Set
	needsSlotTable bool
	// claims is Backup.Claims if the backup is of the same incarnation, whose versions alone are comparable.
	claims []slot.Claim
	// hasNewAddresses is true if layout has a revision that the document lacks.
	hasNewAddresses bool
	// isWritten is true if a client's write has reached a member before its fence.
	isWritten bool
}

// fenceShard fences all members, and sets isWritten.
func (t *restoreTarget) fenceShard(ctx context.Context, client *adminclient.Client) (err error) {
	t.epoch, err = fenceMembers(ctx, client, t.members, replica.FenceRequest{Epoch: t.minEpoch, History: t.history, RequiresNoData: true})
	return t.finishFence(ctx, client, err)
}

// finishFence takes the error of the fence. If a write has reached a member, the fenced ones follow
// no leader any more, so it starts another epoch from the most up-to-date log.
func (t *restoreTarget) finishFence(ctx context.Context, client *adminclient.Client, err error) error {
	if err == nil {
		// A node sees the last writes of its machine service only when the fence closes its grant.
		fenced, queryErr := t.queryFencedMembers(ctx, client, t.members)
		if queryErr != nil || !slices.ContainsFunc(fenced, hasData) {
			return queryErr
		}
		err = ErrHasData
	}
	survey := surveyShard(ctx, client, t.layout.Shard)
	members := survey.listMembers(survey.listPossibleLayouts()...)
	if t.isWritten = findFailure(members) == nil && slices.ContainsFunc(members, hasData); !t.isWritten {
		return err
	}
	isFenced := slices.ContainsFunc(members, func(member Member) bool { return member.Inventory.Status.Epoch >= t.epoch.number })
	plan := newRecoveryPlan(survey, RecoveryOptions{isUnconditional: isFenced})
	if !plan.IsNeeded || plan.Obstacle != nil {
		return plan.Obstacle
	}
	_, err = plan.ExecutePlan(ctx, client)
	return err
}

func hasData(member Member) bool { return member.Inventory.HasData }

func formatShards(shards []int) string {
	var numbers []string
	for _, shard := range shards {
		numbers = append(numbers, strconv.Itoa(shard))
	}
	return strings.Join(numbers, ",")
}

// inspectTargets returns targets indexed by shard, if all members of shards respond and hold no data.
func inspectTargets(ctx context.Context, client *adminclient.Client, shards []int) ([]restoreTarget, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, nodeStartTimeout, fmt.Errorf("no response within %v", nodeStartTimeout))
	defer cancel()
	targets := make([]restoreTarget, client.GetCluster().ShardCount)
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			survey := surveyShard(ctx, client, shard)
			targets[shard] = restoreTarget{shardSurvey: survey, members: survey.listMembers(survey.listPossibleLayouts()...)}
			return findFailure(targets[shard].members)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotRunning, err)
	}
	for _, shard := range shards {
		if err := client.CheckConnectedPeers(targets[shard].layout); err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return targets, checkNoData(targets, shards)
}

// WaitForTargets waits until the nodes of shards, or of all shards if that is empty, have started.
func WaitForTargets(ctx context.Context, client *adminclient.Client, shards []int) error {
	if _, err := inspectTargets(ctx, client, selectShards(client.GetCluster(), shards)); errors.Is(err, errNotRunning) {
		return err
	}
	return nil // RestoreShards repeats the other checks.
}

func findFailure(members []Member) error {
	for _, member := range members {
		if member.Err != nil {
			return adminclient.AnnotateError(member.Node, member.Err)
		}
	}
	return nil
}

func checkNoData(targets []restoreTarget, shards []int) (err error) {
	var emptyShards, stoppedShards []int
	for _, shard := range shards {
		index := slices.IndexFunc(targets[shard].members, hasData)
		if index >= 0 && !targets[shard].canElectLeader() {
			stoppedShards = append(stoppedShards, shard)
		}
		if index < 0 {
			emptyShards = append(emptyShards, shard)
		} else if member := targets[shard].members[index]; err == nil {
			err = adminclient.AnnotateError(member.Node, fmt.Errorf("%w, and the node holds %d keys and %d request IDs",
				ErrHasData, member.Inventory.Status.KeyCount, member.Inventory.Status.RequestIDCount))
		}
	}
	if len(stoppedShards) > 0 {
		err = errors.Join(err, fmt.Errorf("shards %[1]s hold data but cannot elect a leader, as after two concurrent restores: "+
			"run leasekv recover --shard %[1]s", formatShards(stoppedShards)))
	}
	if err != nil && len(emptyShards) > 0 {
		return errors.Join(err, fmt.Errorf("to restore only the shards without data, as after an interruption, add --shard %s", formatShards(emptyShards)))
	}
	return err
}

// seedShard sends the data to one voter, which passes it on to the other members.
func (b *Backup) seedShard(ctx context.Context, options Options, target restoreTarget) error {
	seed := *target.layout.FindNode(target.layout.PreferredLeader)
	readSlots := b.readSlots
	if target.needsSlotTable {
		readSlots = func(ctx context.Context, slots slot.Set, consume func(io.Reader) error) error {
			return b.readDisabledSlots(ctx, slots, target.claims, consume)
		}
	}
	err := readSlots(ctx, target.slots, func(input io.Reader) error {
		start := adminapi.EpochStart{Epoch: target.epoch.number, Members: target.layout.GetMembership(), Fenced: listFencedIDs(target.members)}
		start.FeatureVersion = findCommonFeatureVersion(target.members)
		return adminclient.AnnotateError(seed, options.Client.ImportSnapshot(ctx, seed, start, input))
	})
	if err == nil {
		options.reportCopy()
	}
	return err
}
