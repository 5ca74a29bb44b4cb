package kv

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// MaxAuthorizationKeys bounds the keys of OpAuthorize. It is part of the snapshot format.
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
	RoleAmount Role = iota
	RoleCount       // COUNT: it is charged 1 while the amount is positive
	RoleUnless      // UNLESS: it declines if it exists
	roleLimit
)

// KeyOption holds the options of one key of OpAuthorize.
type KeyOption struct {
	Role Role
	// HasInitial makes a missing key start from InitialValue, with InitialTTL (0 for none).
	HasInitial   bool
	InitialValue int64
	InitialTTL   time.Duration
}

func (c *Command) findKeyIndex(key []byte) int {
	return slices.IndexFunc(c.Keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

func (c *Command) validateAuthorize() error {
	if len(c.Keys) == 0 || len(c.Keys) > MaxAuthorizationKeys || len(c.KeyOptions) != len(c.Keys) {
		return fmt.Errorf("%w: %d keys with options for %d, expected 1 to %d of each", ErrInvalidCommand, len(c.Keys), len(c.KeyOptions), MaxAuthorizationKeys)
	}
	for index, option := range c.KeyOptions {
		switch first := c.findKeyIndex(c.Keys[index]); {
		case first != index:
			return fmt.Errorf("%w: keys %d and %d are equal", ErrInvalidCommand, first+1, index+1)
		case option.Role == RoleUnless && (index == 0 || option.HasInitial):
			return fmt.Errorf("%w: UNLESS names key %d, which is the first key or has INIT", ErrInvalidCommand, index+1)
		case option.InitialTTL < 0:
			return fmt.Errorf("%w: initial TTL %v of key %d is negative", ErrInvalidCommand, option.InitialTTL, index+1)
		}
	}
	if c.TTL < 0 {
		return fmt.Errorf("%w: hold duration %v is negative", ErrInvalidCommand, c.TTL)
	}
	if len(c.HoldID) > MaxRequestIDSize || len(c.HoldID) > 0 && bytes.Equal(c.HoldID, c.RequestID) {
		return fmt.Errorf("%w: hold_id of %d bytes must differ from request_id and have at most %d", ErrInvalidCommand, len(c.HoldID), MaxRequestIDSize)
	}
	return c.validateCapture()
}

func (c *Command) validateCapture() error {
	if c.Amount < 0 {
		return fmt.Errorf("%w: amount %d is negative", ErrInvalidCommand, c.Amount)
	}
	return c.validateRequestID()
}
