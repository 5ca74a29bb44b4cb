// Package sharedread lets another process of the machine answer a leader's lease reads from shared memory.
// The leader writes a Page, and a Reader checks it. Neither waits for the other, so either may stop or die
// at any instruction (journal/shared-memory-reads.md).
package sharedread

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// Lease is what a node publishes. It holds no pointer. The zero value is that of a node that does not lead.
type Lease struct {
	// Term is 0 unless the node holds a lease. Only Report is valid then.
	Term  raft.Term
	Table kv.TableID
	// Expiry is on the node's clock, to which Clock converts the host's. The lease began Duration earlier.
	Expiry   clock.Reading
	Duration time.Duration
	Clock    clock.Conversion
	// The entries after Applied, up to Commit, are pending. They expire no key unless ExpiryLimit, their log time, is set.
	Applied, Commit raft.Index
	ExpiryLimit     raft.LogTime
	Report          clientlease.Report
}

// Page is the memory in which a node publishes. Only that node writes it.
type Page struct {
	// version selects the current element of leases. The node writes the other, so its pause delays no reader.
	version atomic.Uint64
	leases  [2]Lease
	// Pending must hold the keys of an entry before a Lease has that entry as pending.
	Pending kv.PendingSet
	_       [128]byte // Readers use the fields above for every batch.
	// LeaderKeys is zero unless the node leads. It serves only monitoring, so its fields may be of different times.
	LeaderKeys kv.KeyStatistics
}

// PublishLease replaces the lease, and reports whether that may end the wait of a read.
func (p *Page) PublishLease(lease *Lease) (endsWaits bool) {
	version := p.version.Load()
	previous := &p.leases[version%2]
	if *previous == *lease {
		return false
	}
	p.leases[(version+1)%2] = *lease
	p.version.Store(version + 1)
	shm.Fence()
	return lease.Term != previous.Term || lease.Applied != previous.Applied
}

// loadLease updates lease, a copy of knownVersion, and returns the version that it then has.
func (p *Page) loadLease(lease *Lease, knownVersion uint64) uint64 {
	for version := p.version.Load(); version != knownVersion; version = p.version.Load() {
		*lease, knownVersion = p.leases[version%2], version
		shm.Fence()
	}
	return knownVersion
}
