package kv

import (
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Workspace executes commands on copies of a few keys, and turns their changes into an OpEffects. It has no request IDs
// or holds, so it must not get a command that uses them. It shares nothing with a replica, so any goroutine may own it.
type Workspace struct {
	state  *State
	copies *KeyCopies
	// These are reused by BuildEffects.
	fingerprints []uint32
	effects      [][]byte
	effectData   []byte
}

// NewWorkspace returns an empty Workspace. Each LoadKeys must be followed by RemoveKeys.
func NewWorkspace() *Workspace { return &Workspace{state: NewState()} }

// LoadKeys keeps a reference to copies. Commands must use no other keys.
func (w *Workspace) LoadKeys(copies *KeyCopies) {
	w.copies = copies
	w.state.keys.now.setValue(copies.time)
	w.state.TrackChanges(raft.Position{Term: 1, Index: 1}, raft.NewestFeatureVersion)
	w.state.lastGeneration.setValue(copies.lastGeneration)
	w.storeRecords(copies)
	for index := range copies.records {
		balance, _ := copies.records[index].decodeBalance()
		w.state.holds.holdCount += int(balance.HoldCount)
	}
}

func (w *Workspace) storeRecords(copies *KeyCopies) {
	for index, key := range copies.Keys {
		if record := &copies.records[index]; len(record.encoded) > 0 {
			lookup := w.state.keys.findKey(key)
			w.state.keys.putRecord(&lookup, key, record.replaceExpiry(record.expiry))
		}
	}
}

func (w *Workspace) removeRecords(keys [][]byte) {
	for _, key := range keys {
		if lookup := w.state.keys.findKey(key); lookup.isStored {
			w.state.keys.removeRecord(&lookup)
		}
	}
}

// RemoveKeys empties the workspace, and frees the memory that the garbage collector does not manage.
func (w *Workspace) RemoveKeys() {
	w.removeRecords(w.copies.Keys)
	w.copies, w.state.holds.holdCount = nil, 0
	if slices.ContainsFunc(w.state.keys.cells.arrays, func(array cellArray) bool { return array.memory.isMapped() }) {
		w.state.Close()
		w.effects, w.effectData = nil, nil
	}
}

// GetState returns the state for reads.
func (w *Workspace) GetState() *State { return w.state }

// ExecuteCommand is State.ApplyCommand for a decoded command.
func (w *Workspace) ExecuteCommand(command *Command) Result { return w.state.executeCommand(command) }

// Savepoint is the state of some keys of a Workspace.
type Savepoint struct {
	copies      KeyCopies
	changeCount uint64
}

// CreateSavepoint lets RollBack undo the next commands, which must use no other keys.
func (w *Workspace) CreateSavepoint(keys [][]byte) Savepoint {
	if w.state.changes.changeCount == 0 {
		return Savepoint{copies: *w.copies}
	}
	savepoint := Savepoint{copies: KeyCopies{Keys: keys}, changeCount: w.state.changes.changeCount}
	for _, key := range keys {
		savepoint.copies.addRecord(w.state.keys.getLiveRecord(key))
	}
	return savepoint
}

// RollBack undoes the commands since CreateSavepoint.
func (w *Workspace) RollBack(savepoint *Savepoint) {
	w.removeRecords(savepoint.copies.Keys)
	w.storeRecords(&savepoint.copies)
	if log := &w.state.changes; log.changeCount <= ChangeLogCapacity || savepoint.changeCount == 0 {
		log.changeCount, log.fingerprints = savepoint.changeCount, log.fingerprints[:savepoint.changeCount*fingerprintSize]
	}
}

// BuildEffects returns the OpEffects for the commands since LoadKeys, valid until RemoveKeys, and whether it enlarges the data.
// A key that a command has written counts as changed even if it is equal, as WATCH requires.
func (w *Workspace) BuildEffects() (command Command, addsData bool) {
	log := &w.state.changes
	w.fingerprints, w.effects, w.effectData = w.fingerprints[:0], w.effects[:0], w.effectData[:0]
	for encoded := range slices.Chunk(log.fingerprints, fingerprintSize) {
		w.fingerprints = append(w.fingerprints, binary.LittleEndian.Uint32(encoded))
	}
	slices.Sort(w.fingerprints)
	for index, key := range w.copies.Keys {
		original := &w.copies.records[index]
		effect, start := keyEffect{expectedHash: original.computeVisibleHash(w.copies.time)}, len(w.effectData)
		if _, isChanged := slices.BinarySearch(w.fingerprints, computeFingerprint(key)); isChanged || log.changeCount > ChangeLogCapacity {
			if effect.record, effect.action = w.state.keys.getLiveRecord(key), actionDelete; len(effect.record.encoded) > 0 {
				effect.action = actionPut
			}
		}
		addsData = addsData || len(effect.record.key)+len(effect.record.value) > len(original.key)+len(original.value)
		w.effectData = effect.appendEffect(w.effectData)
		w.effects = append(w.effects, w.effectData[start:])
	}
	return Command{Op: OpEffects, Keys: w.copies.Keys, Values: w.effects}, addsData
}
