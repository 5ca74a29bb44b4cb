package node

import (
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// sequencingHost implements replica.SequencingHost.
type sequencingHost struct{ node *node }

func (n *node) newSequencingHost() replica.SequencingHost {
	if n.sharedLog == nil || n.isGroupNode() || !servicelink.IsSequencingEnabled() {
		return nil
	}
	return sequencingHost{n}
}

func (h sequencingHost) AllowsSequencing() bool {
	n := h.node
	return n.stopper == nil && (n.faults == nil || !n.faults.AreClientsCut()) && n.server.AllowsSequencing()
}

func (h sequencingHost) AppendSequencedReply(output []byte, result *kv.Result) []byte {
	return h.node.server.AppendSequencedReply(output, result)
}
