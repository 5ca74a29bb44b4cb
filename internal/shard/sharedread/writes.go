package sharedread

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FindGrant returns a grant of the node process that has made the offer, or 0. It is the newest unless the table is locked.
func (r *Reader) FindGrant() raft.GrantID {
	if r.view.ReadValues(nil, 0, nil) == kv.ViewCurrent && r.view.GetPublished().GrantID != r.grantID {
		r.commit, r.grantID = nil, r.view.GetPublished().GrantID
	}
	return r.grantID
}

// OwnsSlot reports whether the shard has recently served a slot.
func (r *Reader) OwnsSlot(number int) bool {
	return r.view.MayServeSlot(number, r.offer.ownsSlot(number))
}
