package node

import (
	"math/rand/v2"

	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/copycheck"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// batchReporter carries the reports of a copycheck.Detector between the members of the shard.
type batchReporter struct {
	node       *node
	detector   *copycheck.Detector
	delayTimer *eventloop.Timer
}

// newBatchReporter must precede the load of the store.
func newBatchReporter(n *node) *batchReporter {
	r := &batchReporter{node: n, detector: copycheck.NewDetector(n.self.ID, n.store, rand.Uint64())}
	r.delayTimer = n.loop.NewTimer(r.detector.EndInterval)
	return r
}

// reportNewBatches runs in every iteration of the loop.
func (r *batchReporter) reportNewBatches() {
	n := r.node
	if !r.detector.BeginReport(n.replica) {
		return
	}
	n.identity.recordLogEnd()
	for id := range n.network.connectionTimes {
		r.sendReport(id)
	}
	r.delayTimer.Reset(copycheck.ReportInterval)
}

func (r *batchReporter) sendReport(id raft.NodeID) {
	n := r.node
	if peer, found := n.members.view.Load().FindNode(id); found && peer.Shard == n.self.Shard {
		n.network.sendFrame(id, transport.ChannelBatches, r.detector.EncodeReport(n.replica, id))
	}
}

func (r *batchReporter) receiveReport(id raft.NodeID, payload []byte) error {
	return r.detector.ReceiveReport(r.node.replica, id, payload)
}
