package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// Size limits, in bytes.
const (
	MaxKeySize       = 4 << 10
	MaxValueSize     = 1 << 20
	MaxRequestIDSize = 128
	// MaxCommandSize bounds the output of AppendCommand. The proposer checks it.
	MaxCommandSize = MaxValueSize + 64<<10
)

// ErrInvalidCommand is the class of the errors of Command.Validate.
var ErrInvalidCommand = errors.New("invalid command")

// Op is the operation of a Command. The values are part of the log format.
type Op uint8

// Each operation lists the fields of Command that it uses, and its results.
const (
	// OpSet uses Keys[0], Values[0], Condition, Expected, ReturnsPrevious, KeepsTTL and TTL
	// (0 for none). It returns OK, or Nil if Condition does not hold. With ReturnsPrevious it
	// returns Bulk, or Nil for a missing key, whether or not Condition holds.
	OpSet Op = iota + 1
	// OpMSet uses Keys and as many Values. It returns OK.
	OpMSet
	// OpDel uses Keys. It returns the number of deleted keys as an Integer.
	OpDel
	// OpDelIfEq uses Keys[0] and Expected. It returns the Integer 1 or 0.
	OpDelIfEq
	// OpIncrBy uses Keys[0] and Amount, of either sign. It returns Integer, NotInteger or Overflow.
	OpIncrBy
	// OpExpire uses Keys[0], ExpireFlags and TTL; a TTL that is not positive deletes the key.
	// It returns the Integer 1 or 0.
	OpExpire
	// OpPersist uses Keys[0]. It returns the Integer 1 or 0.
	OpPersist
	// OpDebit uses Keys[0], a positive Amount, RequestID, a positive Retention and HasExactRetention. It returns
	// Decision, NoKey, NotInteger or IDConflict.
	OpDebit
	// OpCredit uses the fields of OpDebit. It has the same results, and Overflow.
	OpCredit
	// These occur only in the encoding, for OpDebit and OpCredit with HasExactRetention.
	opExactDebit
	opExactCredit
	opLimit
)

// Condition restricts OpSet. The values are part of the log format.
type Condition uint8

// The conditions of SET.
const (
	ConditionNone      Condition = iota
	ConditionIfAbsent            // NX
	ConditionIfPresent           // XX
	ConditionIfEqual             // IFEQ: the value equals Command.Expected
	conditionLimit
)

// ExpireFlags is a set of restrictions of OpExpire. The values are part of the log format.
type ExpireFlags uint8

// The options of EXPIRE. A key without expiry counts as one with an infinite TTL.
const (
	ExpireIfPersistent ExpireFlags = 1 << iota // NX
	ExpireIfVolatile                           // XX
	ExpireIfGreater                            // GT
	ExpireIfLess                               // LT
	expireFlagsLimit
)

// Command is one write. The documentation of each Op lists the fields that it uses.
type Command struct {
	Op              Op
	Keys, Values    [][]byte
	Condition       Condition
	Expected        []byte
	ReturnsPrevious bool
	KeepsTTL        bool
	ExpireFlags     ExpireFlags
	// TTL and Retention count from the log time of the entry that holds the command.
	TTL       time.Duration
	Retention time.Duration
	Amount    int64
	RequestID []byte
	// HasExactRetention lets the request ID expire before earlier ones with a longer Retention. Without it, the
	// ID is kept as long as all of those. It needs ExactRetentionVersion.
	HasExactRetention bool
}

// Validate returns an error if a field that the operation uses is out of range. ApplyCommand answers
// such a command with ResultInvalid and changes nothing.
func (c *Command) Validate() error {
	expectedKeyCount, expectedValueCount := 1, 0
	switch c.Op {
	case OpSet:
		expectedValueCount = 1
		if c.TTL < 0 || c.TTL > 0 && c.KeepsTTL {
			return fmt.Errorf("%w: TTL %v must not be negative or be combined with KEEPTTL", ErrInvalidCommand, c.TTL)
		}
	case OpMSet:
		expectedKeyCount, expectedValueCount = len(c.Keys), len(c.Keys)
	case OpDel:
		expectedKeyCount = len(c.Keys)
	case OpDebit, OpCredit:
		if c.Amount <= 0 || c.Retention <= 0 {
			return fmt.Errorf("%w: amount %d and retention %v must be positive", ErrInvalidCommand, c.Amount, c.Retention)
		}
		if len(c.RequestID) > MaxRequestIDSize {
			return fmt.Errorf("%w: request ID of %d bytes exceeds the limit of %d", ErrInvalidCommand, len(c.RequestID), MaxRequestIDSize)
		}
	}
	if len(c.Keys) != expectedKeyCount || len(c.Values) != expectedValueCount {
		return fmt.Errorf("%w: operation %d has %d keys and %d values, expected %d and %d",
			ErrInvalidCommand, c.Op, len(c.Keys), len(c.Values), expectedKeyCount, expectedValueCount)
	}
	if err := checkSizes("key", c.Keys, MaxKeySize); err != nil {
		return err
	}
	return checkSizes("value", c.Values, MaxValueSize)
}

func (c *Command) isValidRequest() bool {
	return (c.Op == OpDebit || c.Op == OpCredit) && c.Validate() == nil
}

func checkSizes(name string, items [][]byte, limit int) error {
	for _, item := range items {
		if len(item) > limit {
			return fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d", ErrInvalidCommand, name, len(item), limit)
		}
	}
	return nil
}

// AppendCommand appends the encoding of command, without the fields that its Op does not use.
func AppendCommand(buffer []byte, command *Command) []byte {
	encodedOp := command.Op
	if command.HasExactRetention && (encodedOp == OpDebit || encodedOp == OpCredit) {
		encodedOp += opExactDebit - OpDebit
	}
	buffer = appendList(wire.AppendUint(buffer, encodedOp), command.Keys)
	switch command.Op {
	case OpSet:
		buffer = appendList(buffer, command.Values)
		buffer = wire.AppendUint(buffer, command.Condition)
		buffer = wire.AppendBytes(buffer, command.Expected)
		buffer = wire.AppendBool(buffer, command.ReturnsPrevious)
		buffer = wire.AppendBool(buffer, command.KeepsTTL)
		buffer = binary.AppendVarint(buffer, int64(command.TTL))
	case OpMSet:
		buffer = appendList(buffer, command.Values)
	case OpDelIfEq:
		buffer = wire.AppendBytes(buffer, command.Expected)
	case OpIncrBy:
		buffer = binary.AppendVarint(buffer, command.Amount)
	case OpExpire:
		buffer = wire.AppendUint(buffer, command.ExpireFlags)
		buffer = binary.AppendVarint(buffer, int64(command.TTL))
	case OpDebit, OpCredit:
		buffer = binary.AppendVarint(buffer, command.Amount)
		buffer = wire.AppendBytes(buffer, command.RequestID)
		buffer = binary.AppendVarint(buffer, int64(command.Retention))
	}
	return buffer
}

// DecodeCommand decodes a value of AppendCommand. It reuses the lists of command, and the
// byte strings of the result alias data.
func DecodeCommand(data []byte, command *Command) error {
	reader := wire.NewReader(data)
	*command = Command{Op: Op(reader.ReadBounded(math.MaxUint8)), Keys: command.Keys[:0], Values: command.Values[:0]}
	if command.Op == opExactDebit || command.Op == opExactCredit {
		command.Op, command.HasExactRetention = command.Op-(opExactDebit-OpDebit), true
	}
	command.Keys = readList(&reader, command.Keys)
	switch command.Op {
	case OpSet:
		command.Values = readList(&reader, command.Values)
		command.Condition = Condition(reader.ReadBounded(uint64(conditionLimit - 1)))
		command.Expected = reader.ReadBytes()
		command.ReturnsPrevious = reader.ReadBool()
		command.KeepsTTL = reader.ReadBool()
		command.TTL = time.Duration(reader.ReadInt())
	case OpMSet:
		command.Values = readList(&reader, command.Values)
	case OpDel, OpPersist:
	case OpDelIfEq:
		command.Expected = reader.ReadBytes()
	case OpIncrBy:
		command.Amount = reader.ReadInt()
	case OpExpire:
		command.ExpireFlags = ExpireFlags(reader.ReadBounded(uint64(expireFlagsLimit - 1)))
		command.TTL = time.Duration(reader.ReadInt())
	case OpDebit, OpCredit:
		command.Amount = reader.ReadInt()
		command.RequestID = reader.ReadBytes()
		command.Retention = time.Duration(reader.ReadInt())
	default:
		reader.Fail("operation %d is not between 1 and %d", command.Op, opLimit-1)
	}
	return reader.Finish()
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
