package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// defaultFileCheckInterval is just below the periods of the host's own checks, which can then share its wake-up.
const defaultFileCheckInterval = 950 * time.Millisecond

// advanceFileCheck starts Store.VerifyFiles if it is due, and returns when it next is.
func (r *Replica) advanceFileCheck() clock.Instant {
	if r.now >= r.fileCheckTime {
		r.fileCheckTime = clock.Never
		r.options.Store.VerifyFiles(func(err error) {
			if !r.checkFailure(err) {
				r.fileCheckTime = r.now.Add(r.options.FileCheckInterval)
			}
		})
	}
	return r.fileCheckTime
}
