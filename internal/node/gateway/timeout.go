package gateway

import "fmt"

var errLateWrite = fmt.Errorf("the write has waited for %v behind the earlier requests of this connection", MaxRetryTimeout)

// startTimeout precedes the first attempt of r. The wait behind earlier requests counts only if the shard of r has failed
// during it. So a pipeline to a failed shard ends after one timeout, and takes no time from the requests to other shards.
func (b *backend) startTimeout(r *request) {
	delay := b.coarseTime - r.startTime
	if index, _ := b.findShardIndex(r); b.shards[index].main.timeoutTime > r.startTime {
		delay = max(r.session.progressTime-r.startTime, 0)
	}
	if r.class.IsWrite() { // Its attempts must end within MaxRetryTimeout of its arrival, or a request ID could expire.
		if delay = min(delay, MaxRetryTimeout-b.options.RetryTimeout); b.coarseTime-r.startTime >= MaxRetryTimeout && r.cancelCause == nil {
			r.cancelCause = errLateWrite
		}
	}
	r.hasStarted, r.routeTime, r.startTime, r.startDelay = true, b.coarseTime, r.startTime+delay, delay
}

// undoTimeoutStart makes startTimeout run again before the next attempt of r.
func (r *request) undoTimeoutStart() {
	r.hasStarted, r.startTime, r.startDelay = false, r.startTime-r.startDelay, 0
}

// recordTimeout follows the failure of r. One that comes soon says nothing about the shard.
func (b *backend) recordTimeout(r *request) {
	if index, _ := b.findShardIndex(r); b.coarseTime-r.routeTime >= b.options.RetryTimeout/2 {
		b.shards[index].main.timeoutTime = b.coarseTime
	}
}
