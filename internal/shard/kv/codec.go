package kv

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// field names a field of Command in the encoding of an operation. The values are not stored.
type field uint8

const (
	fieldCondition field = iota
	fieldExpected
	fieldReturnsPrevious
	fieldKeepsTTL
	fieldExpireFlags
	fieldTTL
	fieldRetention
	fieldAmount
	fieldRequestID
	fieldKeyOptions
	fieldMode
	fieldHoldID
	fieldDigest
)

// AppendCommand appends the encoding of command, without the fields that its Op does not use.
func AppendCommand(buffer []byte, command *Command) []byte {
	operation := getOperation(command.Op)
	buffer = appendList(wire.AppendUint(buffer, command.getEncodedOp()), command.Keys)
	if operation.hasValues {
		buffer = appendList(buffer, command.Values)
	}
	return appendFields(buffer, operation.fields, command)
}

func (c *Command) getEncodedOp() Op {
	if encodedOp := getOperation(c.Op).exactRetentionOp; c.HasExactRetention && encodedOp != 0 {
		return encodedOp
	}
	return c.Op
}

// DecodeCommand decodes a value of AppendCommand. It reuses the lists of command, and the
// byte strings of the result alias data.
func DecodeCommand(data []byte, command *Command) error {
	reader := wire.NewReader(data)
	*command = Command{Op: readOp(&reader), Keys: command.Keys[:0], Values: command.Values[:0], KeyOptions: command.KeyOptions[:0]}
	if baseOp := baseOps[command.Op]; baseOp != 0 {
		command.Op, command.HasExactRetention = baseOp, true
	}
	operation := getOperation(command.Op)
	if operation.execute == nil {
		reader.Fail("operation %d is not between 1 and %d", command.Op, opLimit-1)
	}
	command.Keys = readList(&reader, command.Keys)
	if operation.hasValues {
		command.Values = readList(&reader, command.Values)
	}
	readFields(&reader, operation.fields, command)
	return reader.Finish()
}

// PeekOp returns the operation with which encoded, a value of AppendCommand, begins.
func PeekOp(encoded []byte) Op {
	reader := wire.NewReader(encoded)
	return readOp(&reader)
}

func readOp(reader *wire.Reader) Op { return Op(reader.ReadBounded(math.MaxUint8)) }

// appendFields and readFields are switches because a call through a table would move command and reader to the heap.
func appendFields(buffer []byte, fields []field, command *Command) []byte {
	for _, current := range fields {
		switch current {
		case fieldCondition:
			buffer = wire.AppendUint(buffer, command.Condition)
		case fieldExpected:
			buffer = wire.AppendBytes(buffer, command.Expected)
		case fieldReturnsPrevious:
			buffer = wire.AppendBool(buffer, command.ReturnsPrevious)
		case fieldKeepsTTL:
			buffer = wire.AppendBool(buffer, command.KeepsTTL)
		case fieldExpireFlags:
			buffer = wire.AppendUint(buffer, command.ExpireFlags)
		case fieldTTL:
			buffer = binary.AppendVarint(buffer, int64(command.TTL))
		case fieldRetention:
			buffer = binary.AppendVarint(buffer, int64(command.Retention))
		case fieldAmount:
			buffer = binary.AppendVarint(buffer, command.Amount)
		case fieldRequestID:
			buffer = wire.AppendBytes(buffer, command.RequestID)
		case fieldKeyOptions:
			buffer = appendKeyOptions(buffer, command.KeyOptions)
		case fieldMode:
			buffer = wire.AppendUint(buffer, command.Mode)
		case fieldHoldID:
			buffer = wire.AppendBytes(buffer, command.HoldID)
		case fieldDigest:
			buffer = append(buffer, command.Digest[:]...)
		default:
			panic(fmt.Sprintf("kv: field %d has no encoder", current))
		}
	}
	return buffer
}

func readFields(reader *wire.Reader, fields []field, command *Command) {
	for _, current := range fields {
		switch current {
		case fieldCondition:
			command.Condition = Condition(reader.ReadBounded(uint64(conditionLimit - 1)))
		case fieldExpected:
			command.Expected = reader.ReadBytes()
		case fieldReturnsPrevious:
			command.ReturnsPrevious = reader.ReadBool()
		case fieldKeepsTTL:
			command.KeepsTTL = reader.ReadBool()
		case fieldExpireFlags:
			command.ExpireFlags = ExpireFlags(reader.ReadBounded(uint64(expireFlagsLimit - 1)))
		case fieldTTL:
			command.TTL = time.Duration(reader.ReadInt())
		case fieldRetention:
			command.Retention = time.Duration(reader.ReadInt())
		case fieldAmount:
			command.Amount = reader.ReadInt()
		case fieldRequestID:
			command.RequestID = reader.ReadBytes()
		case fieldKeyOptions:
			command.KeyOptions = readKeyOptions(reader, command.KeyOptions)
		case fieldMode:
			command.Mode = Mode(reader.ReadBounded(uint64(modeLimit - 1)))
		case fieldHoldID:
			command.HoldID = reader.ReadBytes()
		case fieldDigest:
			copy(command.Digest[:], reader.ReadFixed(len(command.Digest)))
		default:
			panic(fmt.Sprintf("kv: field %d has no decoder", current))
		}
	}
}

func appendKeyOptions(buffer []byte, options []KeyOption) []byte {
	buffer = wire.AppendUint(buffer, len(options))
	for _, option := range options {
		if buffer = wire.AppendBool(wire.AppendUint(buffer, option.Role), option.HasInitial); option.HasInitial {
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, option.InitialValue), int64(option.InitialTTL))
		}
	}
	return buffer
}

func readKeyOptions(reader *wire.Reader, options []KeyOption) []KeyOption {
	for range reader.ReadCount(2) {
		option := KeyOption{Role: Role(reader.ReadBounded(uint64(roleLimit - 1))), HasInitial: reader.ReadBool()}
		if option.HasInitial {
			option.InitialValue, option.InitialTTL = reader.ReadInt(), time.Duration(reader.ReadInt())
		}
		options = append(options, option)
	}
	return options
}

func appendList(buffer []byte, items [][]byte) []byte {
	buffer = wire.AppendUint(buffer, len(items))
	for _, item := range items {
		buffer = wire.AppendBytes(buffer, item)
	}
	return buffer
}

func readList(reader *wire.Reader, items [][]byte) [][]byte {
	for range reader.ReadCount(1) {
		items = append(items, reader.ReadBytes())
	}
	return items
}
