package archive

import (
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

// configurationShard gets a new base after each change of the users or settings, because a restore takes them from the newest base.
const configurationShard = 0

// configurationWatch begins without users and settings, because they may have changed since the last base of an earlier process.
type configurationWatch struct {
	mutex      sync.Mutex
	users      string
	settings   []configuration.Setting
	changeTime Time
}

func (w *configurationWatch) observeDocument(document *configuration.Document) {
	if document == nil {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(document.Settings), func(setting configuration.Setting) bool { return !setting.IsShared })
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if document.Users != w.users || !slices.Equal(shared, w.settings) {
		w.users, w.settings, w.changeTime = document.Users, shared, getCurrentTime()
	}
}

// getMinBaseTime returns the time from which a base of shard has the present users and settings.
func (w *configurationWatch) getMinBaseTime(shard int) Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if shard != configurationShard {
		return 0
	}
	w.changeTime = min(w.changeTime, getCurrentTime()) // The clock may have gone back.
	return w.changeTime
}
