package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The payment operations. Keys[0] owns the IDs. All use a positive Retention. All but OpExpireHold use RequestID, can return
// IDConflict, and remember every other result.
const (
	// OpAuthorize uses Keys, as many KeyOptions, Amount, Mode, TTL (0 for no hold) and TargetID (empty unless it raises a hold).
	// It returns Authorization, NoKey, NotInteger, Overflow, NoHold or OtherKeys.
	OpAuthorize Op = iota + 40
	// OpCapture uses Keys[0], TargetID, Amount, KeepsHold and KeyAccess. It returns Settlement, NoHold, Overflow or Forbidden.
	OpCapture
	// OpVoid uses Keys[0], TargetID, KeyAccess and Amount, the most to release. It returns Settlement, NotVoidable, UntrackedDebit, Overflow or Forbidden.
	OpVoid
	// OpExpireHold uses Keys[0] and TargetID. It ends the hold if its deadline has passed, and returns the Integer 1 or 0.
	OpExpireHold
	// OpSetLimit uses Keys[0] and Amount. It returns Balance, NotInteger or Overflow.
	OpSetLimit
	// OpSetOnce is OpSetBalance with a request ID.
	OpSetOnce
)

// OpSetBalance is OpSet with HasLimit and Amount.
const OpSetBalance Op = 46

// The rows are added in init because the fingerprint of a command refers back to the table.
func init() {
	targetFields := []field{fieldAmount, fieldRequestID, fieldRetention, fieldTargetID}
	balanceFields := slices.Concat(operations[OpSet].fields, []field{fieldHasLimit, fieldAmount})
	for op, row := range map[Op]operation{
		OpAuthorize: {
			isMultiKey: true, fields: slices.Concat(targetFields, []field{fieldTTL, fieldAuthorization}),
			validate: (*Command).validateAuthorize, execute: (*State).executeAuthorize,
		},
		OpCapture: {
			writesWholeSlot: true, fields: slices.Concat(targetFields, []field{fieldKeepsHold, fieldKeyAccess}),
			validate: (*Command).validatePayment, execute: (*State).executeCapture,
		},
		OpVoid: {
			writesWholeSlot: true, fields: slices.Concat(targetFields, []field{fieldKeyAccess}),
			validate: (*Command).validatePayment, execute: (*State).executeVoid,
		},
		OpExpireHold: {
			writesWholeSlot: true, fields: []field{fieldRetention, fieldTargetID},
			validate: (*Command).validatePayment, execute: (*State).executeExpireHold,
		},
		OpSetLimit:   {fields: []field{fieldAmount, fieldRequestID, fieldRetention}, validate: (*Command).validatePayment, execute: (*State).executeSetLimit},
		OpSetBalance: {hasValues: true, fields: balanceFields, validate: (*Command).validateSetBalance, execute: (*State).executeSet},
		OpSetOnce: {
			hasValues: true, fields: slices.Concat(balanceFields, []field{fieldRequestID, fieldRetention}),
			validate: (*Command).validateSetOnce, execute: (*State).executeSetOnce,
		},
	} {
		row.version = raft.FeatureVersionPayments
		operations[op] = row
	}
}

// MaxAuthorizationKeys bounds the keys of OpAuthorize, which together have at most MaxKeySize bytes. It is part of the snapshot format.
const MaxAuthorizationKeys = 16

// Mode says what OpAuthorize does if a balance is too low. The values are part of the log format.
type Mode uint8

// The modes of AUTHORIZE.
const (
	ModeExact   Mode = iota
	ModePartial      // PARTIAL
	ModeForce        // FORCE
	modeLimit
)

// Role is the effect of OpAuthorize on one key. The values are part of the log format.
type Role uint8

// The roles of a key.
const (
	RoleAmount  Role = iota
	RoleCount        // COUNT: it is charged 1 while the payment holds or has settled a positive amount
	RoleUnless       // UNLESS: it declines if it exists
	RoleAttempt      // ATTEMPT: it is charged 1 by an approval or a decline, and never refunded
	roleLimit
)

// KeyOption holds the options of one key of OpAuthorize.
type KeyOption struct {
	Role Role
	// HasInitial creates a missing key with InitialLimit and InitialTTL (0 for none). An existing key is judged
	// by the lower of InitialLimit and its own limit.
	HasInitial   bool
	InitialLimit int64
	InitialTTL   time.Duration
}

func appendAuthorization(buffer []byte, command *Command) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, command.Mode), len(command.KeyOptions))
	for _, option := range command.KeyOptions {
		if buffer = wire.AppendBool(wire.AppendUint(buffer, option.Role), option.HasInitial); option.HasInitial {
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, option.InitialLimit), int64(option.InitialTTL))
		}
	}
	return buffer
}

func readAuthorization(reader *wire.Reader, command *Command) {
	command.Mode = Mode(reader.ReadBounded(uint64(modeLimit - 1)))
	for range reader.ReadCount(2) {
		option := KeyOption{Role: Role(reader.ReadBounded(uint64(roleLimit - 1))), HasInitial: reader.ReadBool()}
		if option.HasInitial {
			option.InitialLimit, option.InitialTTL = reader.ReadInt(), time.Duration(reader.ReadInt())
		}
		command.KeyOptions = append(command.KeyOptions, option)
	}
}

// WritesWholeSlot reports whether the command may write keys that it does not name. Those share the hash slot of one that it names.
func (c *Command) WritesWholeSlot() bool {
	if c.Transaction != nil {
		return slices.ContainsFunc(c.Transaction.Steps, func(step []byte) bool {
			reader := wire.NewReader(step)
			return getOperation(readOp(&reader)).writesWholeSlot
		})
	}
	return getOperation(c.Op).writesWholeSlot && !defect.PendingIgnoresHoldKeys
}

func (c *Command) validatePayment() error {
	switch {
	case c.Amount < 0 || c.TTL < 0 || c.Retention <= 0:
		return fmt.Errorf("%w: amount %d and TTL %v must not be negative, and retention %v must be positive", ErrInvalidCommand, c.Amount, c.TTL, c.Retention)
	case len(c.RequestID) == 0 && c.Op != OpExpireHold:
		return fmt.Errorf("%w: request_id is empty", ErrInvalidCommand)
	case bytes.Equal(c.RequestID, c.TargetID):
		return fmt.Errorf("%w: request_id must differ from the ID of the payment that the command changes", ErrInvalidCommand)
	}
	return checkSizes("request ID", [][]byte{c.RequestID, c.TargetID}, MaxRequestIDSize)
}

func (c *Command) validateSetBalance() error {
	if c.HasLimit && len(c.Values) > 0 {
		available, isInteger := resp.ParseInteger(c.Values[0])
		if _, isValid := subtractIntegers(c.Amount, available); !isInteger || !isValid {
			return fmt.Errorf("%w: with LIMIT, the value and its difference from the limit must be 64-bit integers", ErrInvalidCommand)
		}
	}
	return c.validateSet()
}

func (c *Command) validateSetOnce() error { return cmp.Or(c.validateSetBalance(), c.validatePayment()) }

func (c *Command) validateAuthorize() error {
	if len(c.Keys) == 0 || len(c.Keys) > MaxAuthorizationKeys || len(c.KeyOptions) != len(c.Keys) {
		return fmt.Errorf("%w: %d keys with options for %d, expected 1 to %d of each", ErrInvalidCommand, len(c.Keys), len(c.KeyOptions), MaxAuthorizationKeys)
	}
	totalSize := 0
	for index, key := range c.Keys {
		if err := c.validateKeyOption(index); err != nil {
			return err
		}
		totalSize += len(key)
	}
	if totalSize > MaxKeySize {
		return fmt.Errorf("%w: the keys have %d bytes together, which exceeds the limit of %d", ErrInvalidCommand, totalSize, MaxKeySize)
	}
	return c.validatePayment()
}

func (c *Command) validateKeyOption(index int) error {
	first := slices.IndexFunc(c.Keys, func(key []byte) bool { return bytes.Equal(key, c.Keys[index]) })
	switch option := c.KeyOptions[index]; {
	case first != index:
		return fmt.Errorf("%w: keys %d and %d are equal", ErrInvalidCommand, first+1, index+1)
	case index == 0 && option.Role != RoleAmount:
		return fmt.Errorf("%w: key 1 is charged the amount, so COUNT, ATTEMPT and UNLESS cannot name it", ErrInvalidCommand)
	case option.Role == RoleUnless && option.HasInitial:
		return fmt.Errorf("%w: key %d has both UNLESS and INIT", ErrInvalidCommand, index+1)
	case option.InitialLimit < 0 || option.InitialTTL < 0:
		return fmt.Errorf("%w: initial limit %d or TTL %v of key %d is negative", ErrInvalidCommand, option.InitialLimit, option.InitialTTL, index+1)
	}
	return nil
}
