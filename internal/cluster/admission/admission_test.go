package admission

import (
	"net/netip"
	"testing"
	"time"
)

func TestPendingSetEvictsOldestOfBusiestSource(t *testing.T) {
	set := NewPendingSet[int](4)
	for connection, address := range []string{"192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3"} {
		if _, hasEvicted := set.AddConnection(connection, netip.MustParseAddr(address)); hasEvicted {
			t.Fatalf("connection %d: expected no eviction below the capacity", connection)
		}
	}
	for expected := 1; expected < 20; expected++ {
		if actual, _ := set.AddConnection(expected+3, netip.MustParseAddr("2001:db8::4")); actual != expected {
			t.Fatalf("expected the eviction of %d, actual %d", expected, actual)
		}
	}
	if !set.RemoveConnection(0) || set.RemoveConnection(0) || set.CountConnections() != 3 || len(set.queues) != 1 {
		t.Errorf("expected connection 0 to be removable once, actual %d connections of %d sources", set.CountConnections(), len(set.queues))
	}
}

func TestThrottleStartsAfterBurstAndEnds(t *testing.T) {
	var throttle Throttle
	address, now := netip.MustParseAddr("192.0.2.1"), time.Now()
	for failureCount := range 1000 {
		if expected, actual := failureCount >= FailureBurst, throttle.IsThrottled(address, now); actual != expected {
			t.Fatalf("after %d failures: expected %t, actual %t", failureCount, expected, actual)
		}
		throttle.RecordFailure(address, now)
	}
	other := address
	for throttle.getBucket(other) == throttle.getBucket(address) {
		other = other.Next()
	}
	if throttle.IsThrottled(other, now) || throttle.IsThrottled(address, now.Add(10*time.Second)) {
		t.Error("expected no delay for another source, and none 10 s after the last failure")
	}
}
