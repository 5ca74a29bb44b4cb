package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var ledgerKeys = []string{"{1}card", "{1}account", "{1}day", "{1}frozen"}

// ledgerAccount is one balance, from the creation of its key until it is set, deleted or expired.
type ledgerAccount struct {
	// funds is what was set, plus the credits.
	funds int64
	// debts holds what each approved command has taken.
	debts map[*Command]int64
}

// ledger derives the expected balances from replies and GetOutcome alone.
type ledger struct {
	t        *testing.T
	random   *rand.Rand
	state    *State
	accounts map[string]*ledgerAccount
	// totals holds the amount that each approved command bears at present.
	totals map[*Command]int64
	// sent holds the commands with a new request ID, and firstReplies their replies.
	sent         []*Command
	firstReplies map[*Command]string
	// releases were found due, and may be applied much later or twice.
	releases [][]byte
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func (l *ledger) drawAuthorization(command *Command) {
	command.Op, command.Keys, command.Mode = OpAuthorize, nil, drawItem(l.random, ModeExact, ModeExact, ModePartial, ModeForce)
	command.Amount, command.TTL = drawItem[int64](l.random, 0, 1, 30, 70), drawItem(l.random, 0, time.Second, 3*time.Minute)
	for index, number := range l.random.Perm(len(ledgerKeys))[:1+l.random.IntN(len(ledgerKeys))] {
		option := KeyOption{Role: drawItem(l.random, RoleAmount, RoleAmount, RoleCount)}
		if index > 0 && l.random.IntN(8) == 0 {
			option.Role = RoleUnless
		} else if l.random.IntN(2) == 0 {
			option.HasInitial, option.InitialValue, option.InitialTTL = true, 100, drawItem(l.random, 0, 2*time.Second, 5*time.Minute)
		}
		command.Keys, command.KeyOptions = append(command.Keys, []byte(ledgerKeys[number])), append(command.KeyOptions, option)
	}
}

func (l *ledger) drawCommand() *Command {
	key := drawItem(l.random, ledgerKeys...)
	command := newDebit(key, 1+l.random.Int64N(60), strconv.Itoa(len(l.sent)))
	command.Retention = 1000 * time.Hour
	earlier := command
	if len(l.sent) > 0 {
		earlier = drawItem(l.random, l.sent[max(0, len(l.sent)-6):]...)
	}
	switch choice := l.random.IntN(20); {
	case choice < 1:
		return drawItem(l.random, newSet(key, "500", 0), newSet(key, "500", time.Second), newDel(key))
	case choice < 2:
		return &Command{Op: drawItem(l.random, OpExpire, OpPersist), Keys: command.Keys, TTL: 4 * time.Minute}
	case choice < 6:
		command.Op, command.Keys, command.RequestID = drawItem(l.random, OpCapture, OpCapture, OpVoid), earlier.Keys[:1], earlier.RequestID
		command.Amount = drawItem(l.random, 0, earlier.Amount, command.Amount)
		return command
	case choice < 8 && len(l.sent) > 0:
		return earlier
	case choice < 11 && len(l.releases) > 0:
		checkNoError(l.t, DecodeCommand(drawItem(l.random, l.releases[max(0, len(l.releases)-4):]...), command))
		return command
	case choice < 14:
		command.Op = drawItem(l.random, OpTrackedDebit, OpForcedDebit, OpCredit, OpCredit)
	case choice < 16 && earlier.Op == OpAuthorize:
		l.drawAuthorization(command)
		command.Keys, command.KeyOptions, command.HoldID = earlier.Keys, earlier.KeyOptions, earlier.RequestID
	default:
		l.drawAuthorization(command)
	}
	l.sent = append(l.sent, command)
	return command
}

func (l *ledger) recordReply(command *Command, result *Result) {
	if slices.Contains(l.sent, command) {
		if first, isRepeat := l.firstReplies[command]; isRepeat {
			checkEqual(l.t, "reply to a repeat", first, fmt.Sprint(*result))
			return
		}
		l.firstReplies[command] = fmt.Sprint(*result)
	}
	switch key := string(command.Keys[0]); {
	case command.Op == OpSet:
		l.accounts[key] = &ledgerAccount{funds: 500, debts: map[*Command]int64{}}
	case command.Op == OpDel:
		delete(l.accounts, key)
	case !result.IsApproved:
	case command.Op == OpCredit:
		l.accounts[key].funds += command.Amount
	default:
		l.recordApproval(command, result)
	}
}

func (l *ledger) recordApproval(command *Command, result *Result) {
	if len(command.HoldID) == 0 {
		l.totals[command] = 0
	}
	for index, option := range command.KeyOptions {
		if key := string(command.Keys[index]); option.HasInitial && l.accounts[key] == nil && result.Balances[index] != option.InitialValue {
			l.accounts[key] = &ledgerAccount{funds: option.InitialValue, debts: map[*Command]int64{}}
		}
		checkEqual(l.t, "only FORCE overdraws", true, result.Balances[index] >= 0 || command.Mode == ModeForce)
	}
}

func (l *ledger) updateDebts(command *Command) {
	status, total := l.state.GetOutcome(command.Keys[0], command.RequestID)
	if status == StatusExpired || status == StatusVoided {
		total = 0
	}
	for index, key := range command.Keys {
		change := total - l.totals[command]
		if command.Op == OpAuthorize {
			change = [...]int64{RoleAmount: change, RoleCount: min(total, 1) - min(l.totals[command], 1), RoleUnless: 0}[command.KeyOptions[index].Role]
		}
		if account := l.accounts[string(key)]; account != nil && change != 0 {
			account.debts[command] = max(0, account.debts[command]+change)
		}
	}
	l.totals[command] = total
}

func (l *ledger) checkBalances() {
	for command := range l.totals {
		l.updateDebts(command)
	}
	for _, key := range ledgerKeys {
		account := l.accounts[key]
		_, found := l.state.GetValue([]byte(key))
		if checkEqual(l.t, "existence of "+key, account != nil, found); found {
			expected := account.funds
			for _, debt := range account.debts {
				expected -= debt
			}
			checkValue(l.t, l.state, key, strconv.FormatInt(expected, 10))
		}
	}
}

// applyEntry applies an entry of random commands, and returns it.
func (l *ledger) applyEntry(index raft.Index) *raft.Entry {
	entry := &raft.Entry{Index: index, Type: raft.EntryCommands, Time: l.state.keys.now.AddDuration(drawItem(l.random, 0, 0, 0, time.Second, time.Minute))}
	for key := range l.accounts {
		if l.state.ExpiresBy([]byte(key), entry.Time) {
			delete(l.accounts, key)
		}
	}
	l.state.AdvanceTime(entry.Time)
	l.releases = append(l.releases, listDueHolds(l.state, entry.Time, 1000*time.Hour)...)
	for range 1 + l.random.IntN(3) {
		command := l.drawCommand()
		result := applyCommand(l.t, l.state, command)
		l.recordReply(command, &result)
		l.checkBalances()
		entry.Data = appendBatchCommand(entry.Data, command)
	}
	return entry
}

func listDueHolds(state *State, now raft.LogTime, retention time.Duration) (releases [][]byte) {
	for cursor := new(HoldCursor); state.VisitDueHolds(cursor, now, retention, func(command []byte) { releases = append(releases, slices.Clone(command)) }); {
	}
	return releases
}

// applyPendingEntries applies entries, and verifies that each changes only keys that are reported as pending.
func applyPendingEntries(t *testing.T, state *State, pending *PendingKeys, entries []*raft.Entry) {
	for _, entry := range entries {
		pending.addCommands(entry, state, entries[0].Index-1)
	}
	for _, entry := range entries {
		state.AdvanceTime(entry.Time)
		unaffected := map[string]string{}
		for _, key := range ledgerKeys {
			if value, found := state.GetValue([]byte(key)); found && !pending.IsWrittenAfter([]byte(key), entry.Index-1) {
				unaffected[key] = string(value)
			}
		}
		checkNoError(t, state.ApplyBatch(entry.Data, new(Result), nil))
		for key, expected := range unaffected {
			checkValue(t, state, key, expected)
		}
	}
}

// copyRecords rebuilds a state as a restore into another number of shards does.
func copyRecords(t *testing.T, chunks [][]byte, now raft.LogTime) *State {
	state := newTestState(t, 3)
	state.AdvanceTime(now)
	checkNoError(t, DecodeSnapshotChunk(slices.Concat(chunks...), func(record Record) error { return state.AddRecord(&record) }))
	return state
}

func TestMoneyIsConservedAtEveryCommand(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &ledger{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), state: newTestState(t, seed),
				accounts: map[string]*ledgerAccount{}, totals: map[*Command]int64{}, firstReplies: map[*Command]string{},
			}
			pending := &PendingKeys{PendingSet: new(PendingSet)}
			for index := raft.Index(1); index < 150; {
				// A follower restores a snapshot that was open during the entries, and then applies them in batches.
				snapshot, startTime := l.state.BeginSnapshot(), l.state.keys.now
				var entries []*raft.Entry
				for range 1 + l.random.IntN(3) {
					entries, index = append(entries, l.applyEntry(index)), index+1
				}
				chunks := finishSnapshot(snapshot)
				checkNoError(t, new(SnapshotVerifier).VerifyChunk(slices.Concat(chunks...)))
				follower := drawItem(l.random, restoreState(t, 2, chunks), copyRecords(t, chunks, startTime))
				applyPendingEntries(t, follower, pending, entries)
				checkEqual(t, "hash", l.state.GetHash(), follower.GetHash())
			}
		})
	}
}
