package kv

import (
	"errors"
	"fmt"
	"time"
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

// Each operation lists the fields of Command that it uses, and its results. It has a row in operations.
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
	// HasLimit gives the balance that a SET starts the limit Amount, instead of its value.
	HasLimit bool
	// KeepsHold leaves the rest of a hold open after a capture.
	KeepsHold bool
	Mode      Mode
	// TargetID is the request ID of the payment that the command changes.
	TargetID    []byte
	KeyOptions  []KeyOption
	KeyAccess   KeyAccess
	Transaction *Transaction
	// UnixExpiry, unless 0, is the Unix time in milliseconds from which TTL was computed. It needs UnixExpiryVersion.
	UnixExpiry int64
	// WallTime, unless 0, is the Unix time in milliseconds from which the parser counts TTL. It is not encoded.
	WallTime int64
}

// Validate returns an error if the operation is unknown, or a field that it uses is out of range. ApplyCommand
// answers the latter with ResultInvalid and changes nothing.
func (c *Command) Validate() error {
	operation := getOperation(c.Op)
	if operation.execute == nil {
		return fmt.Errorf("%w: operation %d is unknown", ErrInvalidCommand, c.Op)
	}
	expectedKeyCount, expectedValueCount := 1, 0
	if operation.isMultiKey {
		expectedKeyCount = len(c.Keys)
	}
	if operation.hasValues {
		expectedValueCount = expectedKeyCount
	}
	if len(c.Keys) != expectedKeyCount || len(c.Values) != expectedValueCount {
		return fmt.Errorf("%w: operation %d has %d keys and %d values, expected %d and %d",
			ErrInvalidCommand, c.Op, len(c.Keys), len(c.Values), expectedKeyCount, expectedValueCount)
	}
	if operation.validate != nil {
		if err := operation.validate(c); err != nil {
			return err
		}
	}
	if err := checkSizes("key", c.Keys, MaxKeySize); err != nil {
		return err
	}
	return checkSizes("value", c.Values, MaxValueSize)
}

func (c *Command) validateSet() error {
	if c.TTL < 0 || c.TTL > 0 && c.KeepsTTL {
		return fmt.Errorf("%w: TTL %v must not be negative or be combined with KEEPTTL", ErrInvalidCommand, c.TTL)
	}
	return nil
}

func (c *Command) validateRequest() error {
	if c.Amount <= 0 || c.Retention <= 0 {
		return fmt.Errorf("%w: amount %d and retention %v must be positive", ErrInvalidCommand, c.Amount, c.Retention)
	}
	if len(c.RequestID) > MaxRequestIDSize {
		return fmt.Errorf("%w: request ID of %d bytes exceeds the limit of %d", ErrInvalidCommand, len(c.RequestID), MaxRequestIDSize)
	}
	return nil
}

func (c *Command) isValidRequest() bool {
	return getOperation(c.Op).requestSign != 0 && c.Validate() == nil
}

func checkSizes(name string, items [][]byte, limit int) error {
	for _, item := range items {
		if len(item) > limit {
			return fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d", ErrInvalidCommand, name, len(item), limit)
		}
	}
	return nil
}
