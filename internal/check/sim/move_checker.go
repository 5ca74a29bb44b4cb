package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckSingleOwner fails if two shards serve one slot, or if a shard executes a command in a slot that it does not serve.
const CheckSingleOwner Check = "single-owner"

const movingSlotCount = 3

// slotModel is one version of a slot's data. It is never modified.
type slotModel struct {
	// index is that in movingSlot.history.
	index  int
	ledger *ledger.State
	// expiringValue is that of movingSlot.expiringKey, or empty. It must exist until the true time minExpiry.
	expiringValue string
	minExpiry     time.Duration
}

// movingSlot is the record of one slot across all shards.
type movingSlot struct {
	index, number int
	generator     *ledger.Generator
	expiringKey   []byte
	// history is the linearization. Clients have seen it up to observedIndex.
	history       []*slotModel
	observedIndex int
	// lastOwner began to serve the slot under ownerVersion. The next owner must have history up to requiredIndex.
	lastOwner     *shardChecker
	ownerVersion  kv.MoveID
	requiredIndex int
	// released holds the data at each release.
	released map[kv.MoveID]*slotModel
	consumer slotConsumer
}

func (s *movingSlot) getLastModel() *slotModel { return s.history[len(s.history)-1] }

// shardChecker applies the committed log of one shard to a state of its own, which the replicas' must equal, and checks
// that state against the models after each command.
type shardChecker struct {
	world *moveWorld
	index int
	state *kv.State
	// copies holds the data that the shard had when it last served each slot, and isServing whether it still does.
	copies    [movingSlotCount]*slotModel
	isServing [movingSlotCount]bool
	cursor    kv.FeedID
	// coveredIndexes holds the highest commit that a follower had acknowledged while a lease covered each slot.
	coveredIndexes [movingSlotCount]raft.Index
	// now is the true time of the entry being applied.
	now time.Duration
}

func (c *shardChecker) String() string { return fmt.Sprint("shard ", c.index) }

func beginEntry(state *kv.State, entry *raft.Entry, version raft.FeatureVersion) {
	state.TrackChanges(raft.Position{Index: entry.Index, Term: entry.Term}, version)
	state.AdvanceTime(entry.Time)
}

func (c *shardChecker) applyEntry(entry *raft.Entry, version raft.FeatureVersion, now time.Duration) (lastResult kv.Result) {
	c.now = now
	beginEntry(c.state, entry, version)
	if c.checkSlots(); entry.Type != raft.EntryCommands {
		return lastResult
	}
	reader := wire.NewReader(entry.Data)
	c.world.requireSuccess(c.state.ApplyBatch(entry.Data, &lastResult, func() {
		encoded := reader.ReadBytes()
		for kv.IsAnnotation(encoded) {
			encoded = reader.ReadBytes()
		}
		c.recordCommand(encoded, &lastResult)
		c.checkSlots()
	}))
	if c.state.GetSealedStatistics().UnwrittenCount > 0 && c.world.random.drawBool(0.3) {
		c.world.requireSuccess(c.state.WriteSealedSets())
		c.world.paths[pathIDsSealed]++
	}
	return lastResult
}

func (c *shardChecker) appendModel(s *movingSlot, model slotModel) {
	model.index, s.requiredIndex = len(s.history), len(s.history)
	s.history, c.copies[s.index] = append(s.history, &model), &model
}

// recordCommand executes a command of a moving slot on the model, and compares the results (P7, P8).
func (c *shardChecker) recordCommand(encoded []byte, result *kv.Result) {
	var command kv.Command
	w, request := c.world, c.world.writes[string(encoded)]
	w.requireSuccess(kv.DecodeCommand(encoded, &command))
	if result.Kind == kv.ResultMoved {
		w.paths[pathMoveWriteRefused]++
		return
	}
	if request == nil && (command.Op != kv.OpExpireHold || result.Integer == 0 || w.findSlot(command.Keys[0]) == nil) {
		return
	}
	s := w.findSlot(command.Keys[0])
	if !c.isServing[s.index] {
		w.reportViolation(CheckSingleOwner, "%v executes operation %d in slot %d, which it does not serve", c, command.Op, s.number)
	}
	model, actual := *s.getLastModel(), convertResult(result)
	model.ledger = model.ledger.Clone()
	expected := ledger.OK
	switch {
	case request == nil:
		w.paths[pathMoveHoldExpired]++
		if !model.ledger.ExpireHold(ledger.Request{Key: string(command.Keys[0]), ID: string(command.TargetID)}, c.now+w.maxTimeGain+time.Millisecond) {
			w.reportViolation(CheckEarlyExpiry, "%v ends the hold %s of %s, which is not open or not due", c, command.TargetID, command.Keys[0])
		}
		expected = actual
	case request.payment != nil:
		expected = model.ledger.ExecuteCommand(request.payment, request.sendTime)
	default:
		model.expiringValue, model.minExpiry = string(command.Values[0]), request.sendTime+command.TTL
	}
	if actual != expected {
		w.reportViolation(CheckConservation, "%v answers %v with %s, expected %s", c, request, actual, expected)
	}
	if c.appendModel(s, model); request != nil {
		request.executions = append(request.executions, execution{version(s.getLastModel().index), expected})
		w.checkExecutionCount(request)
	}
}

// checkSlots follows each change of the state.
func (c *shardChecker) checkSlots() {
	status := c.state.GetSlotStatus()
	for _, s := range c.world.slots {
		run, wasServing := status.GetRun(s.number), c.isServing[s.index]
		switch c.isServing[s.index] = run.State == kv.SlotServed; {
		case run.State == kv.SlotServed && !wasServing:
			c.beginOwnership(s, run.Version)
		case run.State == kv.SlotReleased && wasServing:
			s.released[status.Move.ID] = c.copies[s.index]
		case run.State == kv.SlotPurging || run.State == kv.SlotAbsent:
			c.copies[s.index] = nil
		}
	}
	c.consumeFeed()
	for _, s := range c.world.slots {
		if c.isServing[s.index] {
			c.checkExpiringKey(s)
			c.checkBalances(s)
		}
	}
	c.world.requireSuccess(c.state.CheckIntegrity())
}

func (c *shardChecker) beginOwnership(s *movingSlot, id kv.MoveID) {
	w := c.world
	if slices.ContainsFunc(w.checkers, func(other *shardChecker) bool { return other != c && other.isServing[s.index] }) {
		w.reportViolation(CheckSingleOwner, "%v begins to serve slot %d under ID %d, which %v still serves", c, s.number, id, s.lastOwner)
	}
	model := slotModel{ledger: ledger.NewState()}
	if s.released[id] != nil {
		model = *s.released[id]
	} else if c.copies[s.index] != nil {
		model = *c.copies[s.index]
	}
	if model.index < s.requiredIndex {
		w.reportViolation(CheckDurability, "%v begins to serve version %d of slot %d, expected at least %d", c, model.index, s.number, s.requiredIndex)
	}
	s.lastOwner, s.ownerVersion = c, id
	c.appendModel(s, model)
	for _, request := range w.payments {
		if w.findSlot(request.command.Keys[0]) == s && request.payment.RequestID != "" {
			c.checkRead(s, new(request.payment.GetRequest().NewOutcome()), CheckExactlyOnce)
		}
	}
}

func (c *shardChecker) checkRead(s *movingSlot, command *ledger.Command, check Check) {
	if expected, actual := s.getLastModel().ledger.ExecuteCommand(command, 0), executePaymentRead(c.state, command); actual != expected {
		c.world.reportViolation(check, "%v answers %v with %s, expected %s", c, command, actual, expected)
	}
}

// checkBalances skips a slot unless its model or the shard's records have changed.
func (c *shardChecker) checkBalances(s *movingSlot) {
	if current := (auditedState{s.getLastModel(), c.state.GetDataHash()}); current != s.consumer.audited {
		s.consumer.audited = current
		for _, command := range s.generator.ListAuditReads() {
			c.checkRead(s, &command, CheckConservation)
		}
		c.checkConsumer(s)
	}
}

// checkExpiringKey verifies that the key expires no sooner than its TTL, and never reappears.
func (c *shardChecker) checkExpiringKey(s *movingSlot) {
	model := *s.getLastModel()
	switch actual, _ := c.state.GetValue(s.expiringKey); {
	case string(actual) == model.expiringValue:
	case len(actual) > 0:
		c.world.reportViolation(CheckLinearizability, "%v holds %s = %q, expected %q", c, s.expiringKey, actual, model.expiringValue)
	case c.now+c.world.maxTimeGain < model.minExpiry:
		c.world.reportViolation(CheckEarlyExpiry, "%v has lost %s at %v, expected it until %v", c, s.expiringKey, c.now, model.minExpiry)
	default:
		model.expiringValue = ""
		c.world.paths[pathMoveKeyExpired]++
		c.appendModel(s, model)
	}
}

// beginEpoch continues from seed, which had copies. Only the last owner of a slot may lose changes of it.
func (c *shardChecker) beginEpoch(seed *kv.State, copies [movingSlotCount]*slotModel) {
	c.state.Close()
	c.state, c.copies, c.isServing, c.cursor = seed, copies, [movingSlotCount]bool{}, seed.GetFeedEnd()
	status := seed.GetSlotStatus()
	for _, s := range c.world.slots {
		retainedIndex := math.MaxInt
		if s.lastOwner == c {
			if retainedIndex = 0; copies[s.index] != nil && status.GetRun(s.number).Version >= s.ownerVersion {
				retainedIndex = copies[s.index].index
			}
		}
		s.requiredIndex = min(s.requiredIndex, retainedIndex)
	}
}

// findSlot returns nil unless key is in a moving slot.
func (w *moveWorld) findSlot(key []byte) *movingSlot {
	number := slot.ComputeSlot(key)
	if index := slices.IndexFunc(w.slots, func(s *movingSlot) bool { return s.number == number }); index >= 0 {
		return w.slots[index]
	}
	return nil
}
