package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// MaxKeyCopiesSize bounds the records of one KeyCopies.
const MaxKeyCopiesSize = 2 << 20

// The errors of a Prediction.
var (
	ErrUnpredictable = errors.New("a write of a key awaits its commit")
	ErrStaleCopies   = errors.New("a key has changed or expired since it was copied")
	ErrCopiesSize    = fmt.Errorf("%w: the keys of a script may hold at most %d bytes", resp.ErrLimit, MaxKeyCopiesSize)
)

// KeyCopies holds the records of some keys at one log time.
type KeyCopies struct {
	// Keys are distinct.
	Keys [][]byte
	time raft.LogTime
	// lastGeneration is that of the source, and decides which fields the effects may store.
	lastGeneration Generation
	// records holds the zero value for a missing key.
	records []keyRecord
	size    int
}

// GetSize returns the size of the records.
func (c *KeyCopies) GetSize() int { return c.size }

func (c *KeyCopies) resetRecords(now raft.LogTime) { c.time, c.records, c.size = now, c.records[:0], 0 }

func (c *KeyCopies) addRecord(record keyRecord) {
	c.records, c.size = append(c.records, record.cloneRecord()), c.size+len(record.encoded)
}

func (r *keyRecord) cloneRecord() (clone keyRecord) {
	clone.decodeRecord(bytes.Clone(r.encoded))
	return clone
}

// Prediction tells a leader what keys will hold once its proposed commands are applied. It knows the outcome of
// an OpEffects. After any other write, a key is unpredictable until that is applied.
type Prediction struct {
	state *State
	// Commands are numbered in the order of their proposal. Those up to unknownNumber have not been seen.
	lastNumber, appliedNumber, unknownNumber raft.Index
	conflictCount                            int
	otherWrites                              PendingKeys
	// records holds the last effect on each key, and effects all of them in order.
	records map[string]*predictedRecord
	effects fifo.Queue[*predictedRecord]
	command Command
}

type predictedRecord struct {
	key    string
	record keyRecord
	number raft.Index
}

// NewPrediction begins behind pendingCount commands that are proposed and not applied to state.
func NewPrediction(state *State, pendingCount int) *Prediction {
	return &Prediction{state: state, lastNumber: raft.Index(pendingCount), unknownNumber: raft.Index(pendingCount), conflictCount: state.conflictCount}
}

// IsValidFor is false once an OpEffects has failed, because later predictions may build on it.
func (p *Prediction) IsValidFor(state *State) bool {
	return p.state == state && p.conflictCount == state.conflictCount
}

// SetPendingCount states that all but the last pendingCount commands are applied.
func (p *Prediction) SetPendingCount(pendingCount int) {
	p.appliedNumber = p.lastNumber - raft.Index(pendingCount)
	p.otherWrites.RemoveApplied(p.appliedNumber)
	for p.effects.GetLength() > 0 && (*p.effects.Peek()).number <= p.appliedNumber {
		if applied := p.effects.Pop(); p.records[applied.key] == applied {
			delete(p.records, applied.key)
		}
	}
}

// AddCommand records the next command, a value of AppendCommand.
func (p *Prediction) AddCommand(encoded []byte) {
	switch p.lastNumber++; {
	case DecodeCommand(encoded, &p.command) != nil:
		p.unknownNumber = p.lastNumber
	case p.command.Op == OpEffects:
		p.addEffects()
	case !defect.EffectsAreUnconditional:
		p.otherWrites.addCommand(&p.command, p.lastNumber)
	}
}

func (p *Prediction) addEffects() {
	if p.records == nil {
		p.records = map[string]*predictedRecord{}
	}
	for index := range min(len(p.command.Keys), len(p.command.Values)) {
		key := p.command.Keys[index]
		if effect, _ := decodeKeyEffect(key, p.command.Values[index]); effect.action != actionKeep {
			added := &predictedRecord{key: string(key), record: effect.record.cloneRecord(), number: p.lastNumber}
			p.records[added.key] = added
			p.effects.Push(added)
		}
	}
}

func (p *Prediction) checkPredictable(keys [][]byte) error {
	for _, key := range keys {
		if p.unknownNumber > p.appliedNumber || p.otherWrites.IsWrittenAfter(key, p.appliedNumber) {
			return ErrUnpredictable
		}
	}
	return nil
}

func (p *Prediction) predictRecord(key []byte, now raft.LogTime) (record keyRecord) {
	if predicted := p.records[string(key)]; predicted != nil {
		record = predicted.record
	} else {
		record = p.state.keys.getLiveRecord(key)
	}
	if record.isExpired(now) {
		return keyRecord{}
	}
	return record
}

// CopyKeys fills copies with what the next command will find at the log time now.
func (p *Prediction) CopyKeys(copies *KeyCopies, now raft.LogTime) error {
	if err := p.checkPredictable(copies.Keys); err != nil {
		return err
	}
	copies.resetRecords(now)
	copies.lastGeneration = p.state.lastGeneration.value
	for _, key := range copies.Keys {
		if copies.addRecord(p.predictRecord(key, now)); copies.size > MaxKeyCopiesSize {
			return ErrCopiesSize
		}
	}
	return nil
}

// CheckCopies returns the last log time, from now on, at which the next command will find what copies holds.
func (p *Prediction) CheckCopies(copies *KeyCopies, now raft.LogTime) (lastTime raft.LogTime, err error) {
	if p.checkPredictable(copies.Keys) != nil || now < copies.time {
		return 0, ErrStaleCopies
	}
	lastTime = math.MaxInt64
	for index, key := range copies.Keys {
		record := p.predictRecord(key, now)
		if !bytes.Equal(record.encoded, copies.records[index].encoded) {
			return 0, ErrStaleCopies
		}
		if record.expiry != noExpiry {
			lastTime = min(lastTime, record.expiry-1)
		}
	}
	return lastTime, nil
}
