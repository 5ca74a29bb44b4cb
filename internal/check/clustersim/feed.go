package clustersim

import (
	"context"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// feedWatcher follows the whole feed without a restart, and checks its timestamps.
type feedWatcher struct {
	// versions holds the values that each key has had, oldest first.
	versions map[string][]version
	// slotTimestamps holds that of the last record of each slot.
	slotTimestamps    map[int]int64
	resolvedTimestamp int64
	chainRecordCount  int
}

type version struct {
	value     string
	timestamp int64
}

func (r *run) watchFeed(connection *client.Client) {
	r.versions, r.slotTimestamps = map[string][]version{}, map[int]int64{}
	for batch, err := range connection.FollowFeed(context.Background(), client.FeedCheckpoint{}) {
		if err != nil {
			r.failCheck(sim.CheckFeed, "follow the feed from its beginning: %v", err)
		}
		for _, entry := range batch.Entries {
			r.checkRecord(entry)
		}
		if batch.ResolvedTimestamp < r.resolvedTimestamp {
			r.failCheck(CheckCut, "the resolved timestamp falls from %d to %d", r.resolvedTimestamp, batch.ResolvedTimestamp)
		}
		r.resolvedTimestamp = batch.ResolvedTimestamp
	}
}

func (r *run) checkRecord(entry client.FeedEntry) {
	record, err := entry.DecodeRecord()
	if err != nil {
		r.failCheck(sim.CheckFeed, "decode record %s: %v", entry.ID, err)
	}
	for _, effect := range record.Effects {
		keySlot := slot.ComputeSlot([]byte(effect.Key))
		// A slot can move to a shard whose feature version has no timestamps yet.
		lacksTimestamp := record.Timestamp == 0 && r.settings.HasPreviousRelease
		if record.Timestamp < r.slotTimestamps[keySlot] && !lacksTimestamp || r.resolvedTimestamp != 0 && record.Timestamp <= r.resolvedTimestamp {
			r.failCheck(CheckCut, "record %s of %s has the timestamp %d, after a record of its slot with %d and the resolved timestamp %d",
				entry.ID, effect.Key, record.Timestamp, r.slotTimestamps[keySlot], r.resolvedTimestamp)
		}
		r.slotTimestamps[keySlot] = max(r.slotTimestamps[keySlot], record.Timestamp)
		if !hasUniqueValues(effect.Key) {
			continue
		}
		r.versions[effect.Key] = append(r.versions[effect.Key], version{trimPadding(effect.Value), record.Timestamp})
		if expected := strconv.Itoa(len(r.versions[effect.Key])); strings.HasPrefix(effect.Key, chainPrefix) {
			if r.chainRecordCount++; effect.Value != expected {
				r.failCheck(sim.CheckFeed, "record %s sets %s to %s, expected %s", entry.ID, effect.Key, effect.Value, expected)
			}
		}
	}
}

func hasUniqueValues(key string) bool {
	return strings.HasPrefix(key, chainPrefix) || strings.HasPrefix(key, orderedPrefix)
}

// waitForFeedWatcher also expects a resolved timestamp above every record, although the shards are idle.
func (r *run) waitForFeedWatcher() {
	r.waitUntil("the feed has delivered the last write", func() bool { return r.chainRecordCount >= r.chainLength })
	var lastTimestamp int64
	for _, timestamp := range r.slotTimestamps {
		lastTimestamp = max(lastTimestamp, timestamp)
	}
	r.waitUntil("the feed has resolved its last record", func() bool { return r.resolvedTimestamp >= lastTimestamp })
}
