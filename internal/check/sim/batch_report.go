package sim

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// echoedReport is what a peer would send to a node if it had received a report of each of that node's syncs.
type echoedReport struct {
	encoded    []byte
	process    *process
	batch      uint64
	grantIndex raft.Index
}

// reportObserver records the verdict of a copycheck.Detector instead of recovering, so that the other defenses stay tested.
type reportObserver struct {
	*replica.Replica
	cause error
}

func (o *reportObserver) RequireRecovery(cause error) { o.cause = cause }

// checkBatchReport requires that no report makes an intact node recover, in the same process or after a restart.
func (n *node) checkBatchReport() {
	c, p, echoed := n.cluster, n.process, &n.echoedReport
	if !n.isLoaded() || p.failure != nil {
		return
	}
	batch, grantIndex := p.store.GetSyncedBatch(), p.store.GetSyncedGrantIndex()
	if echoed.process == p && echoed.batch == batch && echoed.grantIndex == grantIndex {
		return
	}
	observer := &reportObserver{Replica: p.replica}
	receiveReport := func(sender raft.NodeID, report []byte) {
		if err := p.copyDetector.ReceiveReport(observer, sender, report); err != nil {
			c.reportViolation(CheckProcessFailure, "%v cannot decode a batch report: %v", n, err)
		}
	}
	if echoed.encoded != nil && !n.isDamaged && !n.isForeign && !c.hasForked {
		if receiveReport(raft.None, echoed.encoded); observer.cause != nil {
			c.reportViolation(CheckDurability, "a batch report would make the intact %v recover: %v", n, observer.cause)
		}
	}
	receiveReport(n.id, p.copyDetector.EncodeReport(p.replica, raft.None))
	*echoed = echoedReport{p.copyDetector.EncodeReport(p.replica, n.id), p, batch, grantIndex}
}
