package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// admitMessage is raft.Core.AdmitMessage, but an empty node follows only a leader that Options.CheckJoin accepts.
func (r *Replica) admitMessage(message *raft.Message) (isAdmitted bool, cause error) {
	if r.core.IsEmpty() && r.isLoaded && message.Type == raft.MessageAppend && r.options.CheckJoin != nil {
		if err := r.options.CheckJoin(message.History.Origin, r.GetHistory().Origin); err != nil {
			return false, err
		}
	}
	return r.core.AdmitMessage(message)
}

// DescribeIdentity returns this node's element of the machine's identity file, which the caller records while hasLeader is true.
func (r *Replica) DescribeIdentity() (node identity.Node, hasLeader bool) {
	route := r.GetRoute()
	node = identity.Node{History: identity.NewHistory(r.GetHistory(), route.Term), IsRemoved: r.IsRemoved()}
	if store := r.options.Store; store.GetRecoveryCause() == "" {
		node.DirectoryID = store.GetDirectoryID()
	}
	return node, route.Leader != raft.None
}
