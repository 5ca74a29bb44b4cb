package server

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// parseBitOffset accepts the offsets within the 512 MiB of a value in Redis.
func parseBitOffset(argument []byte) (int64, error) {
	offset, isValid := resp.ParseInteger(argument)
	if !isValid || offset < 0 || offset > math.MaxUint32 {
		return 0, errors.New("bit offset is not an integer or out of range")
	}
	return offset, nil
}

func readBit(output []byte, state *kv.State, r *session.Request) []byte {
	offset, err := parseBitOffset(r.Arguments[1])
	if err != nil {
		return appendError(output, err)
	}
	value, keyType := state.GetTypedValue(r.Arguments[0])
	if r.ExtraCost = len(value); keyType == kv.TypeHash {
		return appendError(output, errWrongType)
	}
	return appendFlag(output, kv.GetBit(value, offset) == 1)
}

// bitRange holds the arguments of BITCOUNT. first and last are inclusive indexes of units of unitSize bits.
type bitRange struct{ first, last, unitSize int64 }

// parseBitRange parses "[start [end [BYTE|BIT]]]".
func parseBitRange(arguments [][]byte) (parsed bitRange, err error) {
	parsed = bitRange{last: -1, unitSize: 8}
	if len(arguments) > 3 {
		return parsed, errSyntax
	}
	if len(arguments) > 0 {
		parsed.first, err = parseInteger(arguments[0])
	}
	switch {
	case err != nil || len(arguments) < 2:
		return parsed, err
	case len(arguments) == 3 && isKeyword(arguments[2], "bit"):
		parsed.unitSize = 1
	case len(arguments) == 3 && !isKeyword(arguments[2], "byte"):
		return parsed, errSyntax
	}
	parsed.last, err = parseInteger(arguments[1])
	return parsed, err
}

func readBitCount(output []byte, state *kv.State, r *session.Request) []byte {
	parsed, err := parseBitRange(r.Arguments[1:])
	if err != nil {
		return appendError(output, err)
	}
	value, keyType := state.GetTypedValue(r.Arguments[0])
	if r.ExtraCost = len(value); keyType == kv.TypeHash {
		return appendError(output, errWrongType)
	}
	start, end := resolveRange(parsed.first, parsed.last, int64(len(value))*8/parsed.unitSize)
	return resp.AppendInteger(output, countBitsBefore(value, end*parsed.unitSize)-countBitsBefore(value, start*parsed.unitSize))
}

// countBitsBefore returns the number of set bits of value whose offset is below end.
func countBitsBefore(value []byte, end int64) int64 {
	count, remaining := 0, value[:end/8]
	for ; len(remaining) >= 8; remaining = remaining[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(remaining))
	}
	for _, character := range remaining {
		count += bits.OnesCount8(character)
	}
	if end%8 != 0 {
		count += bits.OnesCount8(value[end/8] >> (8 - end%8))
	}
	return int64(count)
}

func parseSetBit(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.Values = kv.OpSetBit, append(write.Values, arguments[3])
	if write.Amount, err = parseBitOffset(arguments[2]); err == nil && string(arguments[3]) != "0" && string(arguments[3]) != "1" {
		return errors.New("bit is not an integer or out of range")
	}
	return err
}
