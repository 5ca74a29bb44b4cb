package archive

import (
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

// configurationWatch makes a base due after each change of the users or settings, because a restore takes them from its newest base.
// It begins without any, because they may have changed since the last base of an earlier process.
type configurationWatch struct {
	mutex      sync.Mutex
	users      string
	settings   []configuration.Setting
	changeTime Time
	// shard is the first with slots. A restore uses no base of a shard without any.
	shard int
}

func (w *configurationWatch) observeDocument(document *configuration.Document) {
	if document == nil {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(document.Settings), func(setting configuration.Setting) bool { return !setting.IsShared })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.shard = slices.IndexFunc(document.Shards, func(shard configuration.Shard) bool { return shard.SlotVersion == 0 || len(shard.Slots) > 0 })
	if document.Users != w.users || !slices.Equal(shared, w.settings) {
		w.users, w.settings, w.changeTime = document.Users, shared, getCurrentTime()
	}
}

// getMinBaseTime returns the time from which a base of shard has the present users and settings.
func (w *configurationWatch) getMinBaseTime(shard int) Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if shard != w.shard {
		return 0
	}
	w.changeTime = min(w.changeTime, getCurrentTime()) // The clock may have gone back.
	return w.changeTime
}
