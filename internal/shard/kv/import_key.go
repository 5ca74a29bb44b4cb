package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OpImportKey creates Keys[0] unless it exists, or the import RequestID has used the sequence number in the key's slot before.
// It uses Values[0], TTL (0 for none), HasLimit, Amount, Retention, and Expected, an encoded ImportWrite. It returns OK, Nil,
// HashTooLarge, IDConflict or Invalid.
//
// The used numbers of each import and slot are one record of State.payments, so they move and are restored with the slot,
// and no client sees them among the keys (journal/bugs/import-recreates-deleted-keys.md).
const OpImportKey Op = 47

// maxSequenceRangeCount bounds the work of one command. The writes of an import arrive nearly in order, so it has a few ranges.
const maxSequenceRangeCount = 4096

func init() {
	operations[OpImportKey] = operation{
		version: raft.FeatureVersionImports, hasValues: true,
		fields:   []field{fieldExpected, fieldTTL, fieldHasLimit, fieldAmount, fieldRequestID, fieldRetention},
		validate: (*Command).validateImportKey, execute: (*State).executeImportKey,
	}
}

// ImportWrite holds the arguments of OpImportKey that a Command lacks.
type ImportWrite struct {
	// Sequence counts the writes of the import to one slot.
	Sequence uint64
	// Timeout is how long the write may be resent. The number is remembered for that long, plus the retention.
	Timeout time.Duration
	// IsHash means that the value is a Hash.
	IsHash bool
}

// AppendFields appends a value for Command.Expected.
func (w ImportWrite) AppendFields(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(buffer, w.Sequence), w.Timeout), w.IsHash)
}

func decodeImportWrite(data []byte) (ImportWrite, error) {
	reader := wire.NewReader(data)
	write := ImportWrite{Sequence: reader.ReadBounded(math.MaxInt64), Timeout: time.Duration(readAmount(&reader)), IsHash: reader.ReadBool()}
	return write, reader.Finish()
}

func (c *Command) validateImportKey() error {
	write, err := decodeImportWrite(c.Expected)
	switch {
	case err != nil || write.IsHash && c.HasLimit:
		return fmt.Errorf("%w: the import's arguments are malformed, or give a hash a limit", ErrInvalidCommand)
	case len(c.RequestID) == 0 || len(c.RequestID) > MaxRequestIDSize || c.Retention <= 0:
		return fmt.Errorf("%w: import_id has %d bytes, expected 1 to %d, and retention %v must be positive", ErrInvalidCommand, len(c.RequestID), MaxRequestIDSize, c.Retention)
	case write.IsHash:
		return cmp.Or(c.validateFields(), c.validateSet())
	}
	return c.validateSetBalance()
}

// importBuffers are reused by each OpImportKey.
type importBuffers struct {
	owner  [2]byte
	ranges sequenceRanges
	// creation is the ordinary command that the feed shows.
	creation Command
}

func (s *State) executeImportKey(command *Command) Result {
	write, _ := decodeImportWrite(command.Expected) // Validate has decoded it.
	key, record := command.Keys[0], &s.current
	s.imports.owner = slot.BuildShortestKey(slot.ComputeSlot(key))
	// A client's request with the same key and ID would have another kind, or a fingerprint.
	if !s.loadRequestID(newRequestName(s.imports.owner[:], command.RequestID), record) {
		record.resetFields(kindSet)
	} else if record.kind != kindSet || record.fingerprint != 0 {
		return Result{Kind: ResultIDConflict}
	}
	var isNew bool
	if s.imports.ranges, isNew = decodeSequenceRanges(s.imports.ranges[:0], record.payload).addNumber(write.Sequence); !isNew {
		return Result{Kind: ResultNil}
	} else if len(s.imports.ranges) > maxSequenceRangeCount {
		return Result{Kind: ResultInvalid}
	}
	s.imports.creation = Command{Op: OpSet, Keys: command.Keys, Values: command.Values, Condition: ConditionIfAbsent, TTL: command.TTL}
	s.feed.recorder.command = &s.imports.creation
	result := s.createImportedKey(command, write.IsHash)
	if result.Kind != ResultOK {
		s.imports.creation.Op = OpSetOnce // The feed shows one without a key effect as declined.
	}
	record.payload = s.imports.ranges.appendRanges(record.payload[:0])
	record.expiry = max(record.expiry, computeRetentionEnd(computeExpiry(s.GetTime(), write.Timeout, 1), command.Retention))
	s.changePayment(EffectPutPayment, record)
	return result
}

func (s *State) createImportedKey(command *Command, isHash bool) Result {
	creation := &s.imports.creation
	if !isHash {
		if command.HasLimit {
			creation.Op, creation.HasLimit, creation.Amount = OpSetBalance, true, command.Amount
		}
		return s.executeSet(creation)
	}
	creation.Op = OpHashSet
	lookup := s.keys.findKey(command.Keys[0])
	if lookup.isLive {
		return Result{Kind: ResultNil}
	}
	contents, set := keyContents{value: s.previousValue[:0], valueType: typeHash}, newFieldSet(command.Values[0])
	for _, entry := range set.entries {
		contents.value = Hash(contents.value).AppendField(entry.field, entry.value)
	}
	if s.previousValue = contents.value; len(contents.value) > MaxHashSize || len(set.entries) > MaxHashFields {
		return Result{Kind: ResultHashTooLarge}
	}
	if command.TTL > 0 {
		contents.expiry = s.computeKeyExpiry(command.TTL)
	}
	s.putKeyWithUnixExpiry(&lookup, command.Keys[0], &contents, 0)
	return Result{Kind: ResultOK}
}

// sequenceRange holds the numbers from first to before end.
type sequenceRange struct{ first, end uint64 }

// sequenceRanges are ascending, and not adjacent. Their encoding is the distance of each bound from the previous one, as a varint.
type sequenceRanges []sequenceRange

func decodeSequenceRanges(ranges sequenceRanges, data []byte) sequenceRanges {
	reader := wire.NewReader(data)
	for end := uint64(0); reader.Len() > 0; {
		first := end + reader.ReadUint()
		end = first + reader.ReadUint()
		ranges = append(ranges, sequenceRange{first, end})
	}
	return ranges
}

func (r sequenceRanges) appendRanges(buffer []byte) []byte {
	var previousEnd uint64
	for _, current := range r {
		buffer, previousEnd = wire.AppendUint(wire.AppendUint(buffer, current.first-previousEnd), current.end-current.first), current.end
	}
	return buffer
}

func (r sequenceRanges) addNumber(number uint64) (extended sequenceRanges, isNew bool) {
	index, _ := slices.BinarySearchFunc(r, number, func(current sequenceRange, number uint64) int { return cmp.Compare(current.end, number) })
	switch {
	case index == len(r) || number+1 < r[index].first:
		return slices.Insert(r, index, sequenceRange{number, number + 1}), true
	case number < r[index].first:
		r[index].first = number
	case number < r[index].end:
		return r, false
	case index+1 < len(r) && r[index+1].first == number+1:
		r[index].end = r[index+1].end
		return slices.Delete(r, index+1, index+2), true
	default:
		r[index].end++
	}
	return r, true
}
