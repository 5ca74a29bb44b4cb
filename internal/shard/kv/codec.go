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
	fieldTransaction
	fieldTargetID
	fieldKeepsHold
	fieldHasLimit
	fieldAuthorization
	fieldKeyAccess
)

// AppendCommand appends the encoding of command, without the fields that its Op does not use.
func AppendCommand(buffer []byte, command *Command) []byte {
	operation, encodedOp := getOperation(command.Op), command.Op
	if command.HasExactRetention && operation.exactRetentionOp != 0 {
		encodedOp = operation.exactRetentionOp
	}
	if command.UnixExpiry > 0 && command.Op.usesUnixExpiry() {
		buffer = wire.AppendUint(append(buffer, byte(opUnixExpiry)), command.UnixExpiry)
	}
	buffer = appendList(wire.AppendUint(buffer, encodedOp), command.Keys)
	if operation.hasValues {
		buffer = appendList(buffer, command.Values)
	}
	return appendFields(buffer, operation.fields, command)
}

// DecodeCommand decodes a value of AppendCommand. It reuses the lists of command, and the
// byte strings of the result alias data.
func DecodeCommand(data []byte, command *Command) error {
	reader := wire.NewReader(data)
	*command = Command{Op: readOp(&reader), Keys: command.Keys[:0], Values: command.Values[:0], KeyOptions: command.KeyOptions[:0]}
	if command.Op == opUnixExpiry {
		command.UnixExpiry = readAmount(&reader)
		if command.Op = readOp(&reader); command.UnixExpiry == 0 || !command.Op.usesUnixExpiry() {
			reader.Fail("operation %d cannot have the Unix time %d", command.Op, command.UnixExpiry)
		}
	}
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
		case fieldTransaction:
			buffer = appendTransaction(buffer, command.Transaction)
		case fieldTargetID:
			buffer = wire.AppendBytes(buffer, command.TargetID)
		case fieldHasLimit:
			buffer = wire.AppendBool(buffer, command.HasLimit)
		case fieldKeepsHold:
			buffer = wire.AppendBool(buffer, command.KeepsHold)
		case fieldAuthorization:
			buffer = appendAuthorization(buffer, command)
		case fieldKeyAccess:
			buffer = appendKeyAccess(buffer, command.KeyAccess)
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
		case fieldTransaction:
			readTransaction(reader, command)
		case fieldTargetID:
			command.TargetID = reader.ReadBytes()
		case fieldHasLimit:
			command.HasLimit = reader.ReadBool()
		case fieldKeepsHold:
			command.KeepsHold = reader.ReadBool()
		case fieldAuthorization:
			readAuthorization(reader, command)
		case fieldKeyAccess:
			command.KeyAccess = readKeyAccess(reader)
		default:
			panic(fmt.Sprintf("kv: field %d has no decoder", current))
		}
	}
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
