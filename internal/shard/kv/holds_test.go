package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// expireDueHolds makes one pass, and applies the expiries after each step.
func expireDueHolds(t testingT, state *State) {
	for hasMore := true; hasMore; {
		var commands []*Command
		hasMore = state.VisitDueHolds(state.GetTime(), func(key, holdID []byte, _ raft.LogTime) {
			commands = append(commands, &Command{Op: OpExpireHold, Keys: [][]byte{slices.Clone(key)}, TargetID: slices.Clone(holdID), Retention: time.Hour})
		})
		for _, command := range commands {
			checkResult(t, newIntegerResult(1), applyCommand(t, state, command))
		}
	}
}

func formatUUID(number int) string { return fmt.Sprintf("3f2504e0-4f89-41d3-9a0c-%012x", number) }

// formatMixedID returns distinct IDs, among them UUIDs and IDs that a careless packing would equate with those.
func formatMixedID(number int) string {
	uuid := formatUUID(number / 5)
	packed := packID([]byte(uuid), new([uuidSize]byte))
	return []string{strconv.Itoa(number), uuid, strings.ToUpper(uuid), strings.ReplaceAll(uuid, "-", "_"), string(packed.data)}[number%5]
}

func newForcedHold(account, number int) *Command {
	command := newHold(account, formatMixedID(number))
	command.Mode = ModeForce
	return command
}

func TestListingHasNoRepeatOrGapWhileHoldsChangeAndReplicasAlternate(t *testing.T) {
	const holdCount = 3000
	state, random := newUpgradedState(t), rand.New(rand.NewPCG(1, 2))
	untouched, visitCounts := map[string]int{}, map[string]int{}
	for number := range holdCount {
		applyCommand(t, state, newForcedHold(1, number))
		untouched[formatMixedID(number)] = 1
	}
	replicas := []*State{state, restoreState(t, 2, takeSnapshot(state))}
	defer replicas[1].Close()
	for cursor, page := uint64(0), 0; page == 0 || cursor != 0; page++ {
		pageSize := 0
		cursor = replicas[page%2].ListHolds(newHold(1, "").Keys[0], cursor, 10, func(hold *Hold) { visitCounts[string(hold.ID)]++; pageSize++ })
		require.Less(t, pageSize, 10+maxLeafSize)
		for range 10 {
			ended, added := newForcedHold(1, random.IntN(holdCount)), newForcedHold(1, holdCount+random.IntN(holdCount))
			delete(untouched, string(ended.RequestID))
			for _, replica := range replicas {
				applyCommand(t, replica, newSettlement(OpVoid, ended))
				applyCommand(t, replica, added)
			}
		}
	}
	require.Subset(t, visitCounts, untouched)
	require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(visitCounts))))
	require.Equal(t, state.GetHash(), replicas[1].GetHash())
}

func TestOnePassExpiresTheHoldsThatAreDue(t *testing.T) {
	const holdCount, deadlineCount = 4000, 20
	for _, accountCount := range []int{1, 300, 1 << 20} {
		state, random := newUpgradedState(t), rand.New(rand.NewPCG(1, 2))
		for _, number := range random.Perm(holdCount) {
			hold := newForcedHold(random.IntN(accountCount), number)
			hold.TTL = time.Duration(1+number%deadlineCount) * time.Second
			applyCommand(t, state, hold)
		}
		for second := 1; second <= deadlineCount; second++ {
			now := raft.LogTime(second) * raft.LogTime(time.Second)
			deadline, _ := state.GetNextHoldDeadline()
			require.Equal(t, now, deadline)
			state.AdvanceTime(now)
			// The second pass finds nothing, and raises the bounds.
			for range 2 {
				expireDueHolds(t, state)
				require.Equal(t, holdCount-second*holdCount/deadlineCount, state.CountHolds())
			}
		}
		require.Zero(t, state.holds.cells.cellCount)
		require.NoError(t, state.CheckIntegrity())
	}
}

func TestSnapshotShowsTheHoldsAndBalancesOfItsStart(t *testing.T) {
	const holdCount = 5000
	state := newUpgradedState(t)
	for number := range holdCount {
		applyCommand(t, state, newForcedHold(number%100, number))
	}
	snapshot, unexplained, listedCount := state.BeginSnapshot(), map[string]int64{}, 0
	defer snapshot.Close()
	var verifier SnapshotVerifier
	for number, isLast := 0, false; !isLast; number++ {
		if applyCommand(t, state, newSettlement(OpCapture, newForcedHold(number%100, number))); number%500 != 0 {
			continue
		}
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		require.NoError(t, verifier.VerifyChunk(chunk))
		require.NoError(t, DecodeSnapshotChunk(chunk, func(record Record) error {
			if balance, isInteger := record.GetBalance(); isInteger {
				unexplained[string(record.Key)] += balance.Held
			}
			holds, err := new(HoldDecoder).ListHolds(&record)
			for _, hold := range holds {
				for _, share := range hold.Shares {
					unexplained[string(share.Key)] -= share.Held
				}
			}
			listedCount += len(holds)
			return err
		}))
	}
	require.Equal(t, holdCount, listedCount)
	require.Equal(t, make([]int64, 300), slices.Collect(maps.Values(unexplained)))
}
