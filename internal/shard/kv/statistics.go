package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// expiryTotals summarizes the live records that have an expiry time. A sum of milliseconds could overflow.
type expiryTotals struct{ count, secondSum int64 }

// addRecords accepts a negative count.
func (t *expiryTotals) addRecords(expiry raft.LogTime, count int) {
	t.count += int64(count)
	t.secondSum += int64(count) * truncateToSeconds(expiry)
}

func truncateToSeconds(logTime raft.LogTime) int64 { return int64(logTime) / int64(time.Second) }

// KeyStatistics summarizes the keys that have not expired. Each field is a sum over keys.
type KeyStatistics struct{ KeyCount, ExpiringCount, TTLSecondSum int64 }

// GetKeyStatistics takes constant time.
func (s *State) GetKeyStatistics() KeyStatistics {
	expiring := s.keys.schedule.expiring
	return KeyStatistics{
		KeyCount: int64(s.CountKeys()), ExpiringCount: expiring.count,
		TTLSecondSum: expiring.secondSum - expiring.count*truncateToSeconds(s.keys.now.value),
	}
}

// ComputeMeanTTL returns the mean over the keys that expire, in whole seconds, or 0 if there are none.
func (s KeyStatistics) ComputeMeanTTL() time.Duration {
	return time.Duration(s.TTLSecondSum/max(s.ExpiringCount, 1)) * time.Second
}
