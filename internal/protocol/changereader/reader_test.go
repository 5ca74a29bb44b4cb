package changereader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const groupCount = 4

// getGroupSlots returns one of groupCount ranges, which move as a whole.
func getGroupSlots(group int) slot.Set { return slot.NewEvenMap(groupCount).GetSlots(group) }

// testRecord is the change with the given number of a group, or a step of its move.
type testRecord struct {
	group, number int
	timestamp     Timestamp
	kind          EventKind
	moveID        uint64
}

type testShard struct {
	records   []testRecord
	timestamp Timestamp
	isMoving  bool
	// readCount is the number of records in earlier pages. reply is in transit.
	readCount int
	reply     *Page[testRecord]
}

type testGroup struct {
	// owner has released the group to target if that is not negative.
	owner, target int
	moveID        uint64
	records       []testRecord
}

// testCluster has shards with unrelated clocks, and gains shards.
type testCluster struct {
	random     *rand.Rand
	shards     []*testShard
	groups     [groupCount]testGroup
	lastMoveID uint64
}

func (c *testCluster) addRecord(shard, group int, kind EventKind, floor Timestamp) {
	s, g := c.shards[shard], &c.groups[group]
	s.timestamp = max(s.timestamp, floor) + 1 + Timestamp(c.random.IntN(1+10*shard))
	record := testRecord{group, len(g.records), s.timestamp, kind, g.moveID}
	s.records, g.records = append(s.records, record), append(g.records, record)
}

func (c *testCluster) changeGroup(group int, mayMove bool) {
	g, target := &c.groups[group], c.random.IntN(len(c.shards))
	switch {
	case g.target >= 0:
		c.addRecord(g.target, group, SlotsIn, g.records[len(g.records)-1].timestamp)
		c.shards[g.owner].isMoving, c.shards[g.target].isMoving, g.owner, g.target = false, false, g.target, -1
	case mayMove && target != g.owner && !c.shards[target].isMoving && !c.shards[g.owner].isMoving:
		c.lastMoveID++
		c.shards[g.owner].isMoving, c.shards[target].isMoving, g.target, g.moveID = true, true, target, c.lastMoveID
		c.addRecord(g.owner, group, SlotsOut, 0)
	default:
		c.addRecord(g.owner, group, 0, 0)
	}
}

func (c *testCluster) readPage(now clock.Instant, shard int) *Page[testRecord] {
	s := c.shards[shard]
	end := min(s.readCount+1+c.random.IntN(6), len(s.records))
	page := &Page[testRecord]{Shard: shard, Records: s.records[s.readCount:end], RequestTime: now, IsAtEnd: end == len(s.records), Timestamp: s.timestamp}
	for index, record := range page.Records {
		if record.kind != 0 {
			page.Events = append(page.Events, Event{index, record.kind, record.moveID, getGroupSlots(record.group)})
		}
	}
	for group, g := range c.groups {
		if g.owner == shard && g.target < 0 {
			page.ServedSlots = page.ServedSlots.ComputeUnion(getGroupSlots(group))
		}
	}
	s.readCount = end
	return page
}

func TestEachSlotIsInOrderAndCompleteUpToTheResolvedTimestamp(t *testing.T) {
	const changeStepCount, stepCount = 600, 4000
	for seed := range uint64(15) {
		c := &testCluster{random: rand.New(rand.NewPCG(seed, 0)), shards: []*testShard{{}, {}}}
		for group := range c.groups {
			c.groups[group] = testGroup{owner: group % 2, target: -1}
		}
		reader, deliveredCounts := new(Reader[testRecord]), [groupCount]int{}
		for now := range clock.Instant(stepCount) {
			shard, group := c.random.IntN(len(c.shards)), c.random.IntN(groupCount)
			switch s, action := c.shards[shard], c.random.IntN(100); {
			case action < 30 && (now < changeStepCount || c.groups[group].target >= 0):
				c.changeGroup(group, action < 8 && now < changeStepCount)
			case action == 30 && len(c.shards) < 5:
				c.shards = append(c.shards, &testShard{})
			case action < 34:
				reader.SetShardCount(now, len(c.shards))
			case action < 40:
				s.timestamp += 100 // An idle shard commits an entry.
			case s.reply != nil:
				reader.AddPage(now, *s.reply)
				s.reply = nil
			case shard < reader.CountShards() && reader.NeedsPage(shard):
				s.reply = c.readPage(now, shard)
			}
			resolved := reader.GetResolved()
			batch, _ := reader.TakeBatch()
			for index, record := range batch.Records {
				require.Equal(t, deliveredCounts[record.group], record.number, "seed %d", seed)
				require.Greater(t, record.timestamp, resolved, "seed %d", seed)
				require.Equal(t, record.kind != 0, slices.ContainsFunc(batch.Events, func(event Event) bool { return event.Index == index }), "seed %d", seed)
				deliveredCounts[record.group]++
			}
		}
		for group, g := range c.groups {
			require.Len(t, g.records, deliveredCounts[group], "seed %d", seed)
			require.False(t, reader.ListUnresolved(g.records[len(g.records)-1].timestamp).Intersects(getGroupSlots(group)), "seed %d", seed)
		}
		require.Positive(t, reader.GetResolved(), "seed %d", seed)
	}
}

func TestRoundingEndsAtAMillisecond(t *testing.T) {
	for timestamp, expected := range map[Timestamp][2]Timestamp{0: {0, 999}, 998: {0, 999}, 999: {999, 999}, 1000: {999, 1999}, 2500: {1999, 2999}} {
		require.Equal(t, expected, [2]Timestamp{timestamp.RoundDown(), timestamp.RoundUp()})
	}
}
