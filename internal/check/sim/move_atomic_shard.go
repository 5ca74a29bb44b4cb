package sim

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// atomicShard replaces Raft by a log that commits at once, so a run makes many more moves. Its leader's state is that of
// its checker. Its faults are a lagging follower, a log clock that stalls, and new epochs that lose the end of the log or all data.
type atomicShard struct {
	*shardChecker
	log   []atomicEntry
	epoch raft.Epoch
	// follower has applied the first followerLength entries.
	follower       *kv.State
	followerLength int
	// logTime is that of an entry at the true time clockTime.
	logTime                 raft.LogTime
	clockTime, faultEndTime time.Duration
	clockRate               float64
}

// atomicEntry holds an entry, with the state after it.
type atomicEntry struct {
	raft.Entry
	stateHash uint64
	copies    [movingSlotCount]*slotModel
}

func newAtomicShard(checker *shardChecker) *atomicShard {
	random := checker.world.random
	return &atomicShard{
		shardChecker: checker, follower: kv.NewSeededState(random.Uint64()), logTime: raft.LogTime(random.drawUniform(0, time.Hour)), clockRate: 1,
	}
}

// commitCommand commits an entry without a command if encoded is nil.
func (s *atomicShard) commitCommand(encoded []byte) kv.Result {
	s.advanceClock()
	// The terms of an epoch have the same lower bound as its indexes.
	first := s.epoch.GetMinIndex() + 1
	entry := raft.Entry{Index: first + raft.Index(len(s.log)), Term: raft.Term(first), Time: s.logTime, Type: raft.EntryCommands}
	if entry.Data = s.state.AppendStamp(nil, kv.Stamp{FeedCapacity: s.world.feedCapacity, EpochKey: uint64(s.epoch)}); encoded != nil {
		entry.Data = wire.AppendBytes(entry.Data, encoded)
	}
	applied := s.applyEntry(&entry, s.world.atomicVersion, s.world.now)
	s.log = append(s.log, atomicEntry{entry, s.state.GetHash(), s.copies})
	return applied
}

func (s *atomicShard) advanceClock() {
	s.logTime, s.clockTime = s.logTime.AddDuration(scaleDuration(s.world.now-s.clockTime, s.clockRate)), s.world.now
}

// replayEntries applies entries to state, which must reach the leader's hashes.
func (s *atomicShard) replayEntries(state *kv.State, entries []atomicEntry) {
	for index := range entries {
		entry := &entries[index]
		beginEntry(state, &entry.Entry, s.world.atomicVersion)
		s.world.requireSuccess(state.ApplyBatch(entry.Data, new(kv.Result), nil))
		if s.world.requireSuccess(state.CheckIntegrity()); state.GetHash() != entry.stateHash {
			s.world.reportViolation(CheckEqualState, "two replicas of %v have different state hashes at index %d", s, entry.Index)
		}
	}
}

// advanceFollower sometimes continues from a snapshot, which was taken while the entries were applied.
func (s *atomicShard) advanceFollower(length int) {
	w, entries := s.world, s.log[s.followerLength:length]
	// To replace an exporting replica is a fault, which cancels the move.
	if s.followerLength = length; w.random.drawBool(0.1) && (w.hasFaults || s.follower.GetSlotStatus().Move.Phase != kv.PhaseExporting) {
		snapshot, restored := s.follower.OpenReader(1), kv.NewSeededState(w.random.Uint64())
		s.replayEntries(s.follower, entries)
		var verifier kv.SnapshotVerifier
		for _, chunk := range listChunks(snapshot) {
			w.requireSuccess(verifier.VerifyChunk(chunk))
			w.requireSuccess(restored.RestoreChunk(chunk))
		}
		s.follower.Close()
		s.follower = restored
	}
	s.replayEntries(s.follower, entries)
	s.follower.RunMaintenance()
}

// listChunks closes snapshot.
func listChunks(snapshot kv.StateReader) (chunks [][]byte) {
	defer snapshot.Close()
	for chunk, err := snapshot.ReadChunk(nil); !errors.Is(err, io.EOF); chunk, err = snapshot.ReadChunk(nil) {
		if err != nil {
			panic(err)
		}
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (s *atomicShard) runTick() {
	w := s.world
	if w.random.drawBool(0.2) {
		s.advanceFollower(drawElement(w.random, len(s.log), s.followerLength+w.random.IntN(len(s.log)-s.followerLength+1)))
	}
	if w.random.drawBool(0.05) {
		s.proposeExpiries()
	}
	if w.sealsIDs && w.atomicVersion >= raft.FeatureVersionSealedIDs && w.random.drawBool(0.1) {
		s.commitCommand(kv.AppendCommand(nil, &kv.Command{Op: kv.OpSealIDs}))
	}
	if s.state.NeedsPurge() {
		if step, found := s.state.ContinuePurge(w.stepSize, false); found {
			w.sendStep(s, step, func(bool, error) {})
		}
	}
	if s.advanceClock(); !s.isFaulty() {
		s.clockRate = 1
		return
	}
	if w.random.drawBool(0.02) {
		s.clockRate = drawElement(w.random, 0, 0.5, 1, 1)
	}
	if w.random.drawBool(w.epochProbability/3) || w.hasPhase(kv.PhaseReleased) && w.random.drawBool(3*w.epochProbability) {
		s.startEpoch(drawElement(w.random, 0, len(s.log), s.followerLength, s.followerLength, w.random.IntN(len(s.log)+1)))
	}
}

// proposeExpiries does the work of a replica's leader.
func (s *atomicShard) proposeExpiries() {
	commands := []kv.Command{{Op: kv.OpExpireKeys}}
	addHold := func(key, holdID []byte, _ raft.LogTime) {
		commands = append(commands, kv.Command{Op: kv.OpExpireHold, Keys: [][]byte{bytes.Clone(key)}, TargetID: bytes.Clone(holdID), Retention: requestIDRetention})
	}
	addKey := func(key []byte, _ int) { commands[0].Keys = append(commands[0].Keys, bytes.Clone(key)) }
	for hasMore := true; hasMore; {
		hasMore = s.state.VisitDueHolds(s.logTime, addHold)
	}
	for hasMore := true; hasMore; {
		hasMore = s.state.VisitExpiredKeys(addKey)
	}
	for index := range commands {
		s.world.scheduleTask(s.world.random.drawUniform(0, 3*s.world.tick), func() { s.commitCommand(kv.AppendCommand(nil, &commands[index])) })
	}
}

// startEpoch keeps the first length entries.
func (s *atomicShard) startEpoch(length int) {
	seed := kv.NewSeededState(s.world.random.Uint64())
	var copies [movingSlotCount]*slotModel
	if s.log = s.log[:length]; length > 0 {
		copies = s.log[length-1].copies
	}
	s.world.writeTrace("%v starts an epoch after %d entries", s, length)
	s.replayEntries(seed, s.log)
	s.beginEpoch(seed, copies)
	s.follower.Close()
	s.epoch, s.followerLength = s.epoch+1, 0
	s.commitCommand(nil)
	s.world.planReassignment(s.world.timeout / 4)
	if s.world.random.drawBool(0.5) {
		s.world.replaySteps(s)
	}
}

func (s *atomicShard) startFaults()         { s.faultEndTime = s.world.now + 2*s.world.timeout }
func (s *atomicShard) isFaulty() bool       { return s.world.now < s.faultEndTime }
func (s *atomicShard) getEpoch() raft.Epoch { return s.epoch }
func (s *atomicShard) closeShard()          { s.follower.Close() }
func (s *atomicShard) pickState() *kv.State {
	return drawElement(s.world.random, s.state, s.state, s.follower)
}

func (s *atomicShard) pollConvergence() bool {
	s.advanceFollower(len(s.log))
	return true
}

func (s *atomicShard) proposeStep(step kv.MoveStep, done func(isApplied bool, err error)) {
	done(s.commitCommand(step.AppendCommand(nil)).Kind == kv.ResultOK, nil)
}

// proposeRun lets each step meet its own faults.
func (s *atomicShard) proposeRun(steps []kv.MoveStep, done func(isApplied bool, err error)) {
	last := len(steps) - 1
	for _, step := range steps[:last] {
		s.world.sendStep(s, step, func(bool, error) {})
	}
	s.world.sendStep(s, steps[last], done)
}

func (*atomicShard) limitWrites(kv.MoveID, int64) {}

func (s *atomicShard) hasState(state *kv.State) bool { return state == s.state || state == s.follower }

// sendRequests leaves the check of ownership to the state machine. The checker reads after every command. A shard
// that has lost its slot table knows nothing about moves, so it must get no request before its kv.StepFence.
func (s *atomicShard) sendRequests(requests []*slotRequest) {
	for _, r := range requests {
		if r.write != nil && s.state.HasSlotTable() {
			r.write.attemptCount++
			s.commitCommand(r.write.encoded)
		}
	}
}
