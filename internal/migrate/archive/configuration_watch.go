package archive

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

// baseFallbackInterval is the wait for a base with a change, after which one more shard is asked. A shard without a leader provides none.
const baseFallbackInterval = 5 * time.Second

// configurationWatch makes a base due after each change of the users or settings, because a restore takes them from its newest base.
// It begins without any, because they may have changed since the last base of an earlier process.
type configurationWatch struct {
	mutex      sync.Mutex
	users      string
	settings   []configuration.Setting
	changeTime Time
	// unstoredTime is that of the first change which no base has, or 0.
	unstoredTime Time
	// shards are those with slots. A restore uses no base of a shard without any.
	shards []int
}

func (w *configurationWatch) observeDocument(document *configuration.Document) {
	if document == nil {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(document.Settings), func(setting configuration.Setting) bool { return !setting.IsShared })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.shards = w.shards[:0]
	for index, shard := range document.Shards {
		if shard.SlotVersion == 0 || len(shard.Slots) > 0 {
			w.shards = append(w.shards, index)
		}
	}
	if document.Users != w.users || !slices.Equal(shared, w.settings) {
		w.users, w.settings, w.changeTime = document.Users, shared, getCurrentTime()
		w.unstoredTime = cmp.Or(w.unstoredTime, w.changeTime)
	}
}

// recordBase takes a stored base, whose time precedes the read of its document.
func (w *configurationWatch) recordBase(id baseID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if id.time >= w.changeTime && slices.Contains(w.shards, id.shard) {
		w.unstoredTime = 0
	}
}

// getMinBaseTime returns the time from which a base of shard has the present users and settings.
func (w *configurationWatch) getMinBaseTime(shard int) Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, rank := getCurrentTime(), slices.Index(w.shards, shard)
	w.changeTime, w.unstoredTime = min(w.changeTime, now), min(w.unstoredTime, now) // The clock may have gone back.
	if rank < 0 || rank > 0 && (w.unstoredTime == 0 || now < w.unstoredTime.addDuration(time.Duration(rank)*baseFallbackInterval)) {
		return 0
	}
	return w.changeTime
}
