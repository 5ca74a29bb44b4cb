package admission

import (
	"hash/maphash"
	"net/netip"
	"time"
)

const (
	// ThrottleDelay precedes each check of a secret from a throttled source. Delaying only the
	// failures would not bound guessing, because the lack of a quick reply is an answer too.
	ThrottleDelay = 250 * time.Millisecond
	// FailureBurst failures throttle a source. One of them is forgotten in each failureInterval.
	FailureBurst    = 8
	failureInterval = time.Second
	// Sources share bucketCount buckets, which bounds the memory. A collision costs only the delay.
	bucketCount = 1024
)

var (
	bucketSeed = maphash.MakeSeed()
	startTime  = time.Now()
)

// Throttle tracks failed authentications by source address. It never refuses a source, so wrong
// secrets cannot lock a right one out. The zero value is ready; it is not safe for concurrent use.
type Throttle struct {
	// clearTimes holds the time since startTime at which each bucket has forgotten all failures.
	clearTimes [bucketCount]time.Duration
}

func (t *Throttle) getBucket(address netip.Addr) *time.Duration {
	return &t.clearTimes[maphash.Comparable(bucketSeed, getSource(address))%bucketCount]
}

// RecordFailure counts one wrong secret from address.
func (t *Throttle) RecordFailure(address netip.Addr, now time.Time) {
	bucket, elapsed := t.getBucket(address), now.Sub(startTime)
	*bucket = min(max(*bucket, elapsed)+failureInterval, elapsed+2*FailureBurst*failureInterval)
}

// IsThrottled reports whether a secret from address must wait for ThrottleDelay before it is checked.
func (t *Throttle) IsThrottled(address netip.Addr, now time.Time) bool {
	return *t.getBucket(address)-now.Sub(startTime) > (FailureBurst-1)*failureInterval
}
