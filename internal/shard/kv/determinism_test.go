package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// boundaryKeys has a key whose charge puts a hold into a large cell.
var boundaryKeys = []string{"{1}card", "{1}account", "{1}" + strings.Repeat("k", minLargeSize)}

// drawBoundaryCommand reuses request IDs, with short retentions and amounts that overflow.
func drawBoundaryCommand(random *rand.Rand) *Command {
	const requestIDCount = 40
	drawBalance := func() int64 { return drawItem[int64](random, math.MinInt64, 0, 1000, 1000, math.MaxInt64) }
	command := newDebit(drawItem(random, boundaryKeys...), drawItem[int64](random, 0, 1, 1, 30, math.MaxInt64), strconv.Itoa(random.IntN(requestIDCount)))
	command.Op = drawItem(random, OpSet, OpSetWithID, OpDel, OpIncrBy, OpExpire, OpPersist, OpDebit, OpTrackedDebit, OpForcedDebit, OpCredit,
		OpAuthorize, OpAuthorize, OpAuthorize, OpAuthorize, OpAuthorize, OpCapture, OpCapture, OpVoid)
	command.Retention, command.TTL = drawItem(random, time.Second, 3*time.Minute), drawItem(random, 0, time.Second, 5*time.Minute, time.Hour)
	command.Values = [][]byte{strconv.AppendInt(nil, drawBalance(), 10)}
	if command.Op != OpAuthorize {
		return command
	}
	command.Keys, command.Mode = nil, drawItem(random, ModeExact, ModePartial, ModeForce)
	for _, key := range boundaryKeys[:1+random.IntN(len(boundaryKeys))] {
		command.Keys = append(command.Keys, []byte(key))
		command.KeyOptions = append(command.KeyOptions, KeyOption{
			Role: drawItem(random, RoleAmount, RoleAmount, RoleCount), HasInitial: true, InitialValue: drawBalance(), InitialTTL: drawItem(random, 0, time.Minute),
		})
	}
	if random.IntN(3) == 0 {
		command.HoldID = fmt.Append(nil, random.IntN(requestIDCount))
	}
	return command
}

// Only the follower runs maintenance and restarts, from snapshots that are copied between commands.
func TestResultsIgnoreMaintenanceAndRestarts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	leader, follower := newTestState(t, 1), NewSeededState(2)
	defer func() { follower.Close() }()
	for seed := range uint64(100) {
		snapshot := follower.BeginSnapshot()
		var chunks [][]byte
		var replaySteps []func()
		for range 200 {
			advanceBy(leader, drawItem(random, 0, 0, time.Millisecond, 3*time.Second))
			now := leader.keys.now
			for _, encoded := range append([][]byte{AppendCommand(nil, drawBoundaryCommand(random))}, listDueHolds(leader, now, time.Minute)...) {
				var result Result
				checkNoError(t, leader.ApplyCommand(encoded, &result))
				expected := fmt.Sprint(result, leader.GetHash())
				applyToFollower := func() {
					follower.AdvanceTime(now)
					checkNoError(t, follower.ApplyCommand(encoded, &result))
					checkEqual(t, "result and hash", expected, fmt.Sprint(result, follower.GetHash()))
				}
				applyToFollower()
				replaySteps = append(replaySteps, applyToFollower)
			}
			if follower.RunMaintenance(); random.IntN(50) == 0 {
				chunk, _ := snapshot.AppendChunk(nil)
				chunks = append(chunks, chunk)
			}
		}
		require.Len(t, listDueHolds(follower, maxLogTime, time.Minute), leader.CountOpenHolds())
		chunks = append(chunks, finishSnapshot(snapshot)...)
		follower.Close()
		follower = restoreState(t, seed, chunks)
		for _, replayStep := range replaySteps {
			replayStep()
		}
	}
}
