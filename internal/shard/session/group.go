package session

import (
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// Replica is the part of *replica.Replica that sessions use.
type Replica interface {
	EffectsProposer
	SlotOwner
	IDReader
	GetState() *kv.State
	GetRoute() replica.Route
	CheckLease() bool
	IsWindowCovered(window time.Duration) bool
	IsStateReadable() bool
	EstimateCopySize(command []byte) int
	HasPendingEntries() bool
	IsKeyPending(key []byte) bool
	WaitForRead(waiter replica.ReadWaiter) error
	WaitForQuorumRead(waiter replica.ReadWaiter) error
	WaitForLeaderlessRead(waiter replica.LeaderlessReadWaiter) error
	ProposeWrite(write *writepolicy.Write, waiter replica.WriteWaiter) error
	GetTimeSinceProgress() time.Duration
}

// Host is what sessions need of their node apart from the replica. An address is "host:port", or empty for none.
type Host interface {
	// Now returns the monotonic time since the start, on which requests are held and refused. No lease depends on it.
	Now() clock.Instant
	// FindOtherLeader returns the address of the shard's leader, or its substitute, if it is known and is another node.
	FindOtherLeader(route replica.Route) string
	// GuessLeader returns the address of another member of the shard.
	GuessLeader() string
	// FindSlotOwner returns the address of the leader of another shard, if that is known to own the slot.
	FindSlotOwner(number int) string
	GetConditions() writepolicy.Conditions
}

// Options configures a Group.
type Options struct {
	ID             raft.NodeID
	Shard          int
	IsQuorumRead   bool
	RequestTimeout time.Duration
	Replica        Replica
	Host           Host
	// Address is the client address of this node.
	Address string
	// NodeCount is the number of nodes of all shards.
	NodeCount int
	// RequiresClientLease gives a session quorum reads until SetLeaseReads.
	RequiresClientLease bool
	// Counters is incremented by the sessions.
	Counters *Counters
	// RunInBackground calls job on another goroutine, and later calls complete on the replica's, outside its callbacks.
	RunInBackground func(job, complete func())
	// OnReply, unless nil, is called when the reply to a read or a write has entered the output.
	OnReply func(isWrite bool, arrivalTime clock.Instant)
}

// Counters describes the outcomes of reads and writes.
type Counters struct {
	// LeaseReads were covered by the lease, and QuorumReads by a round, a query or a commit after they arrived.
	LeaseReads      uint64 `json:"lease_reads"`
	QuorumReads     uint64 `json:"quorum_reads"`
	RefusedReads    uint64 `json:"refused_reads"`
	AppliedWrites   uint64 `json:"applied_writes"`
	RefusedWrites   uint64 `json:"refused_writes"`
	UncertainWrites uint64 `json:"uncertain_writes"`
	// BulkWrites were proposed in the class that yields to payments.
	BulkWrites uint64 `json:"bulk_writes"`
	Redirects  uint64 `json:"redirects"`
}

// Group is the state that the sessions of one node share.
type Group struct {
	Options
	// HasReplicaInput is set when a session gives the replica work for its Process. The caller clears it.
	HasReplicaInput bool
	// RequiresSlotTable is set once slots may have moved. A state without a slot table then serves nothing.
	RequiresSlotTable bool

	mayHoldLease, isRemoved bool
	leaders                 leaderHistory
	// requestPool is not global, because stale pointers to its requests would then keep all later runs of the simulator alive.
	requestPool sync.Pool
	// lateRefreshCount is the number of open sessions with Library.RefreshesMapLate.
	lateRefreshCount int
	// throttled sessions wait for the replica to admit their next write.
	throttled [throttleCauseCount]fifo.Queue[*Session]
	// write is the one that a session is proposing.
	write writepolicy.Write
	// meanThrottledSize is a moving average of the queue size with which they were throttled.
	meanThrottledSize int
	programs          programSchedule
}

// HandleRouteChange must be called at the start and whenever the replica's route changes.
func (g *Group) HandleRouteChange() {
	// A leader that is handing over reports no leader, but keeps its lease until it releases it.
	if leader := g.Replica.GetRoute().Leader; leader != raft.None {
		g.mayHoldLease = leader == g.ID && !g.IsQuorumRead && !g.isRemoved
	}
	g.recordLeader()
}

// SetRemoved reports whether the node has left its shard. Its sessions then redirect all requests.
func (g *Group) SetRemoved(isRemoved bool) {
	g.isRemoved, g.mayHoldLease = isRemoved, g.mayHoldLease && !isRemoved
}

// IsRemoved returns the argument of the last SetRemoved.
func (g *Group) IsRemoved() bool { return g.isRemoved }

func (g *Group) isLeader() bool { return g.Replica.GetRoute().Leader == g.ID && !g.isRemoved }

// CheckLease reports whether the lease covers readCount reads, whose values the caller has just taken
// from the state.
func (g *Group) CheckLease(readCount int) bool {
	if !g.Replica.CheckLease() {
		return false
	}
	g.Counters.LeaseReads += uint64(readCount)
	return true
}

func (g *Group) countReads(readCount int, isLeased bool) {
	if isLeased {
		g.Counters.LeaseReads += uint64(readCount)
	} else {
		g.Counters.QuorumReads += uint64(readCount)
	}
}
