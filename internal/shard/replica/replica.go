// Package replica joins the Raft core, the state machine and storage into one replica of a
// shard, and owns its pending reads and writes. It reaches the clock, the network and the disk
// only through interfaces, so the simulator runs the same code as a node.
//
// All methods run on one goroutine, the event loop. Callbacks run inside Process.
package replica

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// The errors of reads and writes. All but ErrUncertain mean "not executed, and never will be".
var (
	ErrNotLeader  = raft.ErrNotLeader
	ErrNoLease    = errors.New("the leader could not confirm its lease within request_timeout")
	ErrOverloaded = errors.New("too many writes are waiting to be committed or applied")
	ErrUncertain  = errors.New("the write is in the log but was not committed within request_timeout")
)

// Defaults of the tuning fields of Options.
const (
	defaultSnapshotLogSize   = 2 << 20
	defaultRetainedLogSize   = 2 << 20
	defaultSnapshotChunkSize = 256 << 10
	defaultMaxBatchInterval  = 16 * time.Millisecond
	defaultDeferInterval     = 100 * time.Millisecond
)

// backgroundStepInterval separates the steps of snapshots and of freeing memory, so that they
// take a fraction of a core and leave the rest to requests.
const backgroundStepInterval = 200 * time.Microsecond

// Network sends messages to the other members of the shard.
type Network interface {
	// Send encodes message before it returns. It may drop it.
	Send(message *raft.Message)
}

// Options configures a Replica.
type Options struct {
	ID raft.NodeID
	// Members is the membership from the cluster file, which applies until the log has one.
	Members         raft.Membership
	PreferredLeader raft.NodeID
	Timing          raft.Timing
	// Shard and Settings are checked against the stored data.
	Shard    int
	Settings raft.FixedSettings
	// IsQuorumRead confirms every read with a round instead of the lease.
	IsQuorumRead   bool
	RequestTimeout time.Duration
	// RebalanceDelay and GetConnectionAge are those of leadership.Options.
	RebalanceDelay   time.Duration
	GetConnectionAge func(peer raft.NodeID) time.Duration

	Clock    clock.Clock
	Network  Network
	Store    *storage.Store
	Executor storage.Executor
	// Host schedules large loads, transfers and snapshots. With nil, the replica has a host to itself.
	Host *schedule.Host
	// Runner, unless nil, restores snapshots on several CPUs.
	Runner parallel.Runner
	// Seed must be random and differ between starts. It yields nonces and hash seeds.
	Seed   uint64
	Logger *slog.Logger

	// The fields of this group have defaults.
	//
	// SnapshotLogSize is the least size of the stored log at which a snapshot is taken, before the
	// random factor of isSnapshotDue.
	SnapshotLogSize int64
	// RetainedLogSize is the size of the applied entries kept in memory for followers.
	RetainedLogSize   int
	SnapshotChunkSize int
	// MaxBatchInterval bounds the time between entries while writes are concurrent.
	MaxBatchInterval time.Duration
	// DeferInterval is raft.Config.DeferInterval.
	DeferInterval time.Duration
	// IsShardCountConfirmed accepts keys whose slots suggest, but do not prove, another Settings.ShardCount.
	IsShardCountConfirmed bool
	// FileCheckInterval bounds how long the node runs without noticing that another program has changed its files.
	FileCheckInterval time.Duration

	// FeedCapacity is the size of the feed records that the shard retains while this node leads. With 0, it stamps no entry.
	FeedCapacity int64

	// SharedReads is nil unless a machine service answers reads.
	SharedReads SharedReadHost
	// Sequencing is nil unless that service may append writes. It needs SharedReads and GetRetention.
	Sequencing SequencingHost

	// OnFatal reports a storage failure or ErrCorrupt. The replica does nothing afterwards.
	OnFatal func(error)
	// CheckJoin, unless nil, is identity.Machine.CheckJoin for this node.
	CheckJoin func(offered, assigned raft.HistoryID) error
	// The remaining callbacks may be nil.
	//
	// GetRetention returns for how long the ID of an expired hold is remembered.
	GetRetention func() time.Duration
	// GetSealCost returns the argument of kv.State.IsSealDue. Without it, this node never proposes a seal.
	GetSealCost func() int64
	// GetWallTime reads the real-time clock, for commit timestamps.
	GetWallTime func() kv.WallTime
	// IsClockRunning reports whether Clock advances during the call.
	IsClockRunning func() bool
	// RequestMemoryLimits makes a call of SetMemoryLimits follow soon. Without it, the last call counts as current.
	RequestMemoryLimits func()
	// OnRouteChange reports that GetRoute has changed.
	OnRouteChange func()
	// OnLeaseRead runs when CheckLease passes, before the clock is read again.
	OnLeaseRead func(term raft.Term)
	// OnApply runs after each entry is applied.
	OnApply func(entry *raft.Entry)
	OnEvent func(raft.Event)
}

// Replica is one node's copy of a shard.
type Replica struct {
	options Options
	clock   offsetClock
	random  *rand.Rand
	core    *raft.Core
	policy  *leadership.Policy
	state   *kv.State
	// isLoaded is false until state and log have been read from storage.
	isLoaded   bool
	loadStep   loadStep
	loadTicket schedule.Ticket
	// firstTurnTime is schedule.Host.StartSpread after the start.
	firstTurnTime clock.Instant
	// previewCore, unless nil, answers probes during the load (load_preview.go).
	previewCore *raft.Core
	// isStateDropped is true while state is empty only to make room for a snapshot (receive_admission.go).
	isStateDropped bool
	// reportedCopyCause is that of a RequireRecovery during the load.
	reportedCopyCause error
	hasFailed         bool
	route             Route
	// now is the raw time at the start of the current or last Process.
	now clock.Instant

	reads   fifo.Queue[pendingRead]
	pending pendingEntries
	writes  writeQueue
	result  kv.Result
	expirer holdExpirer

	keyExpirer keyExpirer
	// feedStartTerm is the last term in which proposeFeedStart has decided.
	feedStartTerm raft.Term
	timestamps    timestampProposer
	sequencing    sequencing
	slots         slotProposer
	ids           idKeeper

	// write is the batch in flight to storage; onWritten completes it.
	write     raft.Write
	onWritten func(error)
	// refusedPeers holds the senders that admitHistory has refused.
	refusedPeers []RefusedPeer
	// syncWaiters run once the hard state is durable.
	syncWaiters []func(error)
	// stepTime is the earliest time of the next background step.
	stepTime      clock.Instant
	fileCheckTime clock.Instant

	snapshots snapshotter
	logSender logSender
	senders   []*snapshotSender
	delegator delegator
	// transferCount numbers the snapshot transfers that this process sends.
	transferCount uint64
	receiver      snapshotReceiver

	hashes hashComparer

	memoryGuard memoryGuard
	// isMachineBusy is the argument of SetMachineBusy.
	isMachineBusy bool
}

// New starts a replica. If its predecessor crashed as the leader, the first Process releases
// that lease while the data is still loading.
func New(options Options) *Replica {
	options.SnapshotLogSize = cmp.Or(options.SnapshotLogSize, defaultSnapshotLogSize)
	options.RetainedLogSize = cmp.Or(options.RetainedLogSize, defaultRetainedLogSize)
	options.SnapshotChunkSize = cmp.Or(options.SnapshotChunkSize, defaultSnapshotChunkSize)
	options.MaxBatchInterval = cmp.Or(options.MaxBatchInterval, defaultMaxBatchInterval)
	options.DeferInterval = cmp.Or(options.DeferInterval, defaultDeferInterval)
	options.FileCheckInterval = cmp.Or(options.FileCheckInterval, defaultFileCheckInterval)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Host == nil {
		options.Host = &schedule.Host{Table: new(schedule.Table), Clock: options.Clock, CPUCount: 1}
	}
	r := &Replica{options: options, random: rand.New(rand.NewPCG(options.Seed, ^uint64(options.ID)))}
	r.clock.source, r.options.Clock = options.Clock, &r.clock
	r.ids.directory = idfile.NewDirectory(options.Store.GetIDBackend())
	r.state, r.onWritten = r.newState(), r.completeWrite
	config := r.newCoreConfig()
	config.Lock, config.EarlierLocks, config.Grant, config.OnEvent = options.Store.GetLockID(), options.Store.ListEarlierLocks(), r.newGrant(), r.reportEvent
	r.core = raft.New(config, options.Store.GetHardState(), options.Clock.Now())
	r.options.Network = historyNetwork{r.options.Network, r}
	r.policy = r.newPolicy()
	r.deriveHistory()
	r.fileCheckTime = options.Clock.Now().Raw.Add(options.FileCheckInterval)
	r.memoryGuard.updateLevel(nil, 0)
	r.now = options.Clock.Now().Raw
	r.firstTurnTime = r.now.Add(options.Host.StartSpread)
	r.advanceLoad()
	return r
}

// newCoreConfig returns the settings that have no effect outside a raft.Core.
func (r *Replica) newCoreConfig() raft.Config {
	options := &r.options
	return raft.Config{
		ID: options.ID, Members: options.Members, PreferredLeader: options.PreferredLeader, Timing: options.Timing, Settings: options.Settings,
		Seed: options.Seed, DeferInterval: options.DeferInterval, FeatureVersion: options.Store.GetSupportedFeatureVersion(), RequestTimeout: options.RequestTimeout,
	}
}

func (r *Replica) newState() *kv.State {
	state := kv.NewSeededState(r.random.Uint64())
	state.SetIDDirectory(r.ids.directory)
	return r.shareState(state)
}

// Close frees the state machine. The replica must not be used afterwards.
func (r *Replica) Close() {
	r.hasFailed = true
	r.state.Close()
}

// GetState returns the state machine, for reading. A snapshot from the leader replaces it, so
// the caller must not keep it across iterations of the event loop.
func (r *Replica) GetState() *kv.State { return r.state }

// ReceiveMessage handles a message from a peer.
func (r *Replica) ReceiveMessage(message *raft.Message) {
	if r.hasFailed || !r.core.IsPermitted(message) || !r.admitHistory(message) {
		return
	}
	r.receiveFollowerTime(message)
	r.receiveWallTime(message)
	r.core.HandleMessage(r.options.Clock.Now(), message)
	r.answerDuringLoad(message)
	switch message.Type {
	case raft.MessageAppend:
		r.receiveAgreedHash(message)
	case raft.MessageAppendResponse:
		r.receiveFollowerHash(message)
		r.receiveSnapshotOffer(message)
		r.receiveDiskProgress(message)
	case raft.MessageSnapshot:
		r.receiveSnapshotChunk(message)
	case raft.MessageSnapshotResponse:
		r.receiveSnapshotResponse(message)
	}
}

// ReportConnected resends what peer may have missed while it had no connection.
func (r *Replica) ReportConnected(peer raft.NodeID) {
	r.core.ReportConnected(peer)
	if sender := r.findSender(peer); sender != nil {
		sender.resendTime = beginning
	}
}

// Process does the work that inputs and timers have made due, and returns the longest time for
// which the caller may sleep. The caller runs it after every batch of calls and completions.
func (r *Replica) Process() time.Duration {
	if r.hasFailed {
		r.withdrawSharedReads()
		return time.Hour
	}
	maxSleep := r.handleClockStop()
	now := r.options.Clock.Now()
	r.now = now.Raw
	if r.isLoaded {
		r.options.Store.AdvanceGrant(now.Raw)
		r.core.ConsumeGrant(now)
	}
	// The first pass answers what has been committed. Its callbacks may add reads and writes,
	// whose round must start after them, so the second pass reads the clock again.
	if r.completeRequests() {
		now = r.options.Clock.Now()
	}
	if r.isLoaded && r.options.Store.TakeWriteProgress() {
		r.recordDiskProgress(r.options.ID, now.Raw)
		r.core.ReportDiskProgress(now)
	}
	r.proposeFeedStart(now)
	r.proposeTimestamp(now)
	r.proposeSeal()
	deadline := min(r.expireDueHolds(now), r.removeExpiredKeys(now), r.advanceMoves(now.Raw), r.proposeBatch(now), r.proposeTick(now))
	deadline = min(deadline, r.writes.pacer.AdvanceTime(now.Raw))
	r.updateMemoryShortage()
	r.policy.ApplyRules(now)
	r.updatePermit()
	deadline = min(deadline, r.core.AdvanceTimers(now))
	if r.isLoaded {
		// This precedes the messages that acknowledge the commit.
		r.options.Store.RecordCommit(r.core.GetAcknowledgedCommit())
		r.recordConfirmed()
	}
	for i, messages := 0, r.core.TakeMessages(); i < len(messages) && r.verifyEntries(messages[i].Entries); i++ {
		r.attachHash(&messages[i])
		r.attachSnapshotOffer(&messages[i])
		r.attachMemoryReport(&messages[i])
		r.attachWallTime(&messages[i])
		r.attachDiskProgress(&messages[i])
		r.options.Network.Send(&messages[i])
	}
	r.submitWrite(now)
	if r.isLoaded {
		r.core.CompactLog(r.options.RetainedLogSize, r.options.Store.GetStoredCommit())
	}
	deadline = min(deadline, r.advanceBackground(), r.getRequestDeadline())
	if r.hasUnfinishedWork() {
		maxSleep = 0
	}
	sleep := min(max(0, deadline.Sub(now.Raw)), maxSleep)
	r.writes.progress.wakeTime = now.Raw.Add(sleep)
	r.publishSharedReads()
	r.publishResults()
	return sleep
}

// completeRequests applies committed entries, answers waiting requests and publishes the route.
// It reports whether any callback may have run.
func (r *Replica) completeRequests() bool {
	waiterCount := r.reads.GetLength() + r.writes.waiters.GetLength()
	r.measureRoundTrip()
	r.restartTimeoutAfterPause(r.now)
	r.applyCommitted()
	r.expireWrites()
	r.completeReads()
	hasCompletedIDRead := r.completeIDReads()
	return r.updateRoute() || waiterCount > 0 || hasCompletedIDRead
}

// hasUnfinishedWork reports whether AdvanceTimers has changed something that completeRequests acts on.
func (r *Replica) hasUnfinishedWork() bool {
	return r.hasApplicableEntry() || r.isReadDecided() || r.route != r.computeRoute() ||
		r.writes.openCount > 0 && !r.core.IsLeader()
}

func (r *Replica) submitWrite(now clock.Reading) {
	if write, found := r.core.TakeWrite(now); found && r.verifyEntries(write.Entries) {
		r.write, r.writes.syncStart = write, now.Raw
		r.appendWrite()
	}
}

func (r *Replica) completeWrite(err error) {
	if r.checkFailure(err) {
		return
	}
	r.core.CompleteWrite()
	r.updateAverage(&r.writes.syncLatency, r.options.Clock.Now().Raw.Sub(r.writes.syncStart))
	if r.write.Snapshot != nil {
		r.snapshots.completeAdoption(r.write.Snapshot.Index, r.now, r.random)
	}
	r.write = raft.Write{}
	r.notifySyncWaiters()
}

// checkFailure stops the replica if err is not nil, and reports whether it is stopped. After a
// failed write the contents of the disk are unknown, so nothing more may be acknowledged.
func (r *Replica) checkFailure(err error) bool {
	if err != nil && !r.checkIDFiles() {
		r.hasFailed = true
		r.options.OnFatal(err)
	}
	return r.hasFailed
}

// advanceBackground makes one small step of each background task, and returns when the next is due.
func (r *Replica) advanceBackground() clock.Instant {
	if !r.isLoaded {
		return r.advanceLoad()
	}
	deadline := min(r.advanceSenders(), r.advanceReceiver(), r.advanceFileCheck(), r.advanceIDFiles(), r.options.Store.GetGrantDeadline())
	if r.now < r.stepTime {
		return min(deadline, r.stepTime)
	}
	snapshotTime := r.advanceSnapshot()
	if r.state.RunMaintenance() || snapshotTime <= r.now {
		r.stepTime = r.now.Add(backgroundStepInterval)
		return min(deadline, r.stepTime)
	}
	return min(deadline, snapshotTime)
}

func (r *Replica) reportEvent(event raft.Event) {
	r.withdrawSharedReads()
	logEvent(r.options.Logger, event)
	r.logExclusion(event)
	if r.options.OnEvent != nil {
		r.options.OnEvent(event)
	}
}
