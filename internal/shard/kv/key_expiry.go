package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// Log time makes a key invisible, but the order of a local sweep differs between replicas. While the feed is active, an
// expired key therefore stays in the replicated state until the leader's command or its next write reports it.

// OpExpireKeys uses Keys. It removes those that have expired, each with a record of its own, and returns their number as an Integer.
const OpExpireKeys Op = 66

func init() {
	operations[OpExpireKeys] = operation{version: raft.FeatureVersionFeed, isMultiKey: true, execute: (*State).executeExpireKeys}
}

func (s *State) executeExpireKeys(command *Command) Result {
	var removedCount int64
	for index, key := range command.Keys {
		if index%prefetchBatchSize == 0 {
			s.keys.prefetchKeys(command.Keys[index:min(index+prefetchBatchSize, len(command.Keys))])
		}
		if lookup := s.keys.findKey(key); s.servesKey(key) && s.reportExpiry(&lookup) {
			s.keys.removeRecord(&lookup)
			s.copiedSize += len(lookup.record.value)
			removedCount++
		}
	}
	return newIntegerResult(removedCount)
}

// retainExpiredKeys keeps the records that expire after startTime from the local sweep.
func (t *keyTable) retainExpiredKeys(startTime raft.LogTime) { t.retentionStart.setValue(startTime) }

// getSweepTime returns the time up to which expired records are no part of the replicated state.
func (t *keyTable) getSweepTime() raft.LogTime { return min(t.now.value, t.retentionStart.value) }

// CountUnreportedExpiries returns the number of expired keys that await OpExpireKeys.
func (s *State) CountUnreportedExpiries() int { return s.keys.retained.count }

// IsVisitingExpiredKeys returns the last result of VisitExpiredKeys.
func (s *State) IsVisitingExpiredKeys() bool { return s.keys.deadlines.isInPass() }

// VisitExpiredKeys is VisitDueHolds for the keys that await OpExpireKeys.
func (s *State) VisitExpiredKeys(visit func(key []byte, valueSize int)) (hasMore bool) {
	return s.keys.visitDueRecords(s.GetTime(), func(record *keyRecord) {
		if !record.isExpired(s.keys.getSweepTime()) && s.servesKey(record.key) {
			visit(record.key, len(record.value))
		}
	})
}
