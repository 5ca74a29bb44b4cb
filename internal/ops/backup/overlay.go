package backup

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Overlay brings the keys and holds of one copy to the cut without loading all of them. It takes the records
// of the keys that change, and returns them with those changes. It has no request IDs. Call Close to free it.
type Overlay struct {
	cut   *Cut
	shard int
	// changedKeys holds hashes. A collision only adds a record.
	changedKeys map[uint64]struct{}
	seed        maphash.Seed

	mutex sync.Mutex
	state *kv.State
}

// NewOverlay returns an Overlay for the records of ConsumeCopy.
func (c *Cut) NewOverlay(shard int) (*Overlay, error) {
	o := &Overlay{cut: c, shard: shard, changedKeys: map[uint64]struct{}{}, seed: maphash.MakeSeed()}
	err := c.visitRecords(shard, func(record *kv.FeedRecord, _ slotOwner, _ bool) error {
		for _, change := range record.Changes {
			for index := range change.Effects {
				o.changedKeys[maphash.Bytes(o.seed, change.Effects[index].Key)] = struct{}{}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	o.state = kv.NewState()
	o.state.AdvanceTime(c.downloads[shard].summary.LogTime)
	return o, nil
}

// IsChanged reports whether key, or a hold that it owns, may differ between the copy and the cut. o may be nil. It is safe for concurrent use.
func (o *Overlay) IsChanged(key []byte) bool {
	if o == nil {
		return false
	}
	_, isChanged := o.changedKeys[maphash.Bytes(o.seed, key)]
	return isChanged
}

// AddRecord must get each kv.RecordKey and kv.RecordHolds whose Key IsChanged, and may get others. It is safe for concurrent use.
func (o *Overlay) AddRecord(record *kv.Record) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.AddRecord(record)
}

// VisitChunks follows the last AddRecord. It visits a snapshot of the added records at the cut, and of the keys that were created up to it.
func (o *Overlay) VisitChunks(ctx context.Context, visit func(chunk []byte) error) error {
	err := o.cut.visitRecords(o.shard, func(record *kv.FeedRecord, owner slotOwner, _ bool) error {
		owner.applyRecord(o.state, record)
		return nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(VisitStateChunks(ctx, o.state, visit), o.state.CheckIntegrity())
}

// Close frees the memory of o.
func (o *Overlay) Close() {
	o.state.Close()
}
