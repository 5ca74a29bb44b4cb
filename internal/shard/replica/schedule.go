package replica

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// This file describes a replica's large loads, transfers and snapshots to the schedule of its host (journal/host-schedule.md).

// bulkChunkCount gives, from Options.SnapshotChunkSize, the size from which work is scheduled. Less is over before a wait would be.
const bulkChunkCount = 128

// The classes of priority, first to last. Within a class, loads follow the order of the shards, so that the members of a
// shard finish together, and transfers the number of their shard's current copies.
const (
	// classNoMajority is a transfer without which the shard cannot commit. It waits only for memory.
	classNoMajority = iota << 24
	classMajorityLoad
	classLeaderlessLoad
	classLoad
	classTransfer
	classRequestedSnapshot
	classSnapshot
)

// cpusPerTransfer is the number of CPUs that one snapshot keeps busy while it is written, sent or received.
const cpusPerTransfer = 2

// idleTransfersPerCPU applies to a host without a leader, such as a new machine. A transfer between machines often waits for the network.
const idleTransfersPerCPU = 2

func (r *Replica) isBulk(size int64) bool {
	return size >= bulkChunkCount*int64(r.options.SnapshotChunkSize)
}

// describeLoad returns the request for a load of storedSize bytes. One load more than CPUs covers the waits for the disk.
func (r *Replica) describeLoad(storedSize int64) schedule.Request {
	class := classLoad
	if r.route.ReportedLeader == raft.None {
		if class = classLeaderlessLoad; r.isInFirstMajority() {
			class = classMajorityLoad
		}
	}
	return schedule.Request{
		Resource: schedule.ResourceRestore, Priority: uint32(class + r.options.Shard), Concurrency: r.options.Host.CPUCount + 1,
		// A load never waits for memory, but transfers must leave it its own. A state takes half again as much as its files.
		MemorySize: storedSize + storedSize/2, AvailableSize: math.MaxInt64,
	}
}

// isInFirstMajority reports whether this node is the preferred leader, or among the voters after it that complete its
// majority. The preferred leaders are spread over the machines, so these majorities are too.
func (r *Replica) isInFirstMajority() bool {
	voters := slices.DeleteFunc(slices.Clone(r.options.Members), func(member raft.Member) bool { return member.IsLearner })
	findIndex := func(id raft.NodeID) int {
		return slices.IndexFunc(voters, func(member raft.Member) bool { return member.ID == id })
	}
	own, first := findIndex(r.options.ID), max(findIndex(r.options.PreferredLeader), 0)
	return own >= 0 && (own-first+len(voters))%len(voters) < voters.CountQuorum()
}

// describeTransfer returns the request for sending or receiving the snapshot of chunk.
func (r *Replica) describeTransfer(resource schedule.Resource, chunk *raft.SnapshotChunk) schedule.Request {
	if chunk.CopyCount != 0 && chunk.CopyCount < chunk.Metadata.Membership.CountQuorum() {
		return schedule.Request{Resource: resource, Priority: classNoMajority, Concurrency: math.MaxInt}
	}
	concurrency := r.countConcurrentTransfers()
	if host := r.options.Host; resource == schedule.ResourceRestore && host.HasNoLeader != nil && host.HasNoLeader() {
		concurrency = max(concurrency, idleTransfersPerCPU*host.CPUCount)
	}
	return schedule.Request{Resource: resource, Priority: uint32(classTransfer + chunk.CopyCount), Concurrency: concurrency}
}

// describeSnapshot returns the request for writing a snapshot faster than the size of the log requires.
func (r *Replica) describeSnapshot() schedule.Request {
	request := schedule.Request{Resource: schedule.ResourceDisk, Priority: classSnapshot, Concurrency: r.countConcurrentTransfers()}
	if r.snapshots.isRequested {
		request.Priority = classRequestedSnapshot
	}
	return request
}

// countConcurrentTransfers leaves half of the CPUs to requests, and lets no single slow link hold up the host.
func (r *Replica) countConcurrentTransfers() int {
	return max(r.options.Host.CPUCount/2/cpusPerTransfer, 2)
}
