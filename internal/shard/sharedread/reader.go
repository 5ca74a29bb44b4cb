package sharedread

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Options configures a Reader.
type Options struct {
	Page   *Page
	Memory kv.SharedMemory
	// IsNodeAlive must be false before a successor of the node's process can release its lease.
	IsNodeAlive func() bool
	// OnLeaseRead, unless nil, runs after each passed check, with the reading of the host's clock.
	OnLeaseRead func(term raft.Term, hostTime clock.Reading)
}

// Reader reads from one node process, on one goroutine.
type Reader struct {
	options Options
	view    *kv.View
	// lease is a copy of that version of the page. isRefused is true once it has failed a check.
	lease     Lease
	version   uint64
	isRefused bool
	// stopTime is when the node's clock was last seen to stand still.
	stopTime clock.Reading
	// state is nil unless the reader is in a Batch.
	state *kv.State
}

// NewReader returns a reader that the caller must close.
func NewReader(options Options) *Reader {
	return &Reader{options: options, view: kv.NewView(options.Memory), stopTime: clock.Reading{Raw: -clock.Never, Boot: -clock.Never}}
}

// Close unmaps the table.
func (r *Reader) Close() { r.view.Close() }

func (r *Reader) refreshLease() {
	if version := r.options.Page.loadLease(&r.lease, r.version); version != r.version {
		r.version, r.isRefused = version, false
	}
}

// MayHoldLease is false if the check of a Batch is certain to fail.
func (r *Reader) MayHoldLease() bool {
	r.refreshLease()
	return r.lease.Term != 0 && !r.isRefused
}

// ReportClientLease answers the probe of a client-timed lease. A node publishes each round before it sends it.
func (r *Reader) ReportClientLease() clientlease.Report {
	r.refreshLease()
	return r.lease.Report
}

// GetLeaderKeys returns Page.LeaderKeys.
func (r *Reader) GetLeaderKeys() kv.KeyStatistics { return r.options.Page.LeaderKeys }

// Barrier is the last entry that a read must reflect, as the leader of term knew after the read had arrived.
type Barrier struct {
	term  raft.Term
	index raft.Index
}

// GetBarrier returns the barrier of the reads that have arrived.
func (r *Reader) GetBarrier() Barrier {
	r.refreshLease()
	return Barrier{term: r.lease.Term, index: r.lease.Commit}
}

// IsKeyPending reports whether a read of key must wait for the node. The reader must be in a Batch. A read that has
// waited passes its barrier, so that later writes cannot starve it, and any other passes the zero value.
func (r *Reader) IsKeyPending(key []byte, barrier Barrier) bool {
	lease := &r.lease
	if lease.Applied >= lease.Commit || lease.Applied >= barrier.index && barrier.term == lease.Term || defect.SharedIgnoresPending {
		return false
	}
	return r.options.Page.Pending.IsWrittenAfter(key, lease.Applied) || lease.ExpiryLimit != 0 && r.view.ExpiresBy(key, lease.ExpiryLimit)
}

// checkLease reports whether the lease under which the values were read still stands after hostTime.
func (r *Reader) checkLease(hostTime clock.Reading, isHostRunning bool) bool {
	lease := &r.lease
	if !defect.SharedLeaseNotReloaded {
		term, table := lease.Term, lease.Table
		if r.refreshLease(); lease.Term != term || lease.Table != table {
			return false
		}
	}
	now := lease.Clock.ConvertReading(hostTime)
	if (!isHostRunning || lease.Clock.IsSeenStopped(hostTime)) && !defect.ClockStopIgnored {
		r.stopTime = now
	}
	// A clock that has stood still has lost an unknown time, so only a lease that began afterwards counts.
	r.isRefused = !now.IsBefore(lease.Expiry) || !r.stopTime.Add(lease.Duration).IsBefore(lease.Expiry) ||
		!r.options.IsNodeAlive() && !defect.DeadNodeLeaseStands
	if !r.isRefused && r.options.OnLeaseRead != nil {
		r.options.OnLeaseRead(lease.Term, hostTime)
	}
	return !r.isRefused
}
