package fault

import (
	"os"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ConvertLease is that of replica.SharedReadHost. It makes the faults of the node's clock and of its
// client port act on the reads that the machine service answers for it.
func (i *Interceptor) ConvertLease(lease raft.SharedLease) (converted raft.SharedLease, isShared bool) {
	lease.Start, _ = i.clock.FindHostReading(lease.Start)
	lease.Expiry, isShared = i.clock.FindHostReading(lease.Expiry)
	return lease, isShared && !i.settings.AreClientsCut
}

// GetSharedRecordFile returns the serving record in which the machine's gateway records the reads that it answers for the node.
func (i *Interceptor) GetSharedRecordFile() *os.File { return i.sharedRecordFile }

// AreClientsCut reports whether the machine service must take no writes for the node.
func (i *Interceptor) AreClientsCut() bool { return i.settings.AreClientsCut }
