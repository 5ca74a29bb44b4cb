package node

import (
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var getMachineOnce = sync.OnceValues(service.GetInheritedMachine)

// processReplica runs the replica between the completions and the submissions of the shared log.
func (n *node) processReplica() time.Duration {
	if n.sharedLog == nil {
		if machine, isSupervised := getMachineOnce(); isSupervised && n.replica.IsLoaded() {
			n.startSharedLog(machine)
		}
		return n.replica.Process()
	}
	n.sharedLog.PollCompletion()
	sleep := n.replica.Process()
	return min(sleep, n.sharedLog.PrepareSleep())
}

func (n *node) startSharedLog(machine service.Machine) {
	n.sharedLog = sharedlog.StartClient(sharedlog.ClientOptions{
		Machine: machine, Node: n.self.ID, DataDirectory: n.options.DataDirectory,
		Loop: n.loop, Store: n.store, Disk: n.executor, Logger: n.logger,
		ListMembers: func() (ids []raft.NodeID) {
			membership, _ := n.replica.GetMembership()
			for _, member := range membership {
				ids = append(ids, member.ID)
			}
			return ids
		},
		GetOwnWriteDuration: func() time.Duration { return n.meter.lastSyncTime },
		OnSynced: func(duration time.Duration) {
			n.meter.syncTimes.AddSample(duration)
			n.meter.sharedRecordCount++
		},
	})
	n.closeFunctions = append(n.closeFunctions, n.sharedLog.Close)
}

// leaveSharedLog reports whether the data directory is complete by itself, and otherwise starts to make it so.
func (n *node) leaveSharedLog() bool {
	if n.sharedLog == nil {
		return true
	}
	n.store.LeaveSharedLog()
	return !n.store.IsRelyingOnSharedLog()
}
