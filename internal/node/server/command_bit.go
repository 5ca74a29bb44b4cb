package server

import (
	"errors"
	"math"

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

func parseSetBit(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.Values = kv.OpSetBit, append(write.Values, arguments[3])
	if write.Amount, err = parseBitOffset(arguments[2]); err == nil && string(arguments[3]) != "0" && string(arguments[3]) != "1" {
		return errors.New("bit is not an integer or out of range")
	}
	return err
}
