package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strconv"
	"time"
)

// Keys and values are binary-safe. All keys of one call must share a hash slot.

// Get returns the value of key.
func (c *Client) Get(ctx context.Context, key string) (value []byte, found bool, err error) {
	reply, err := c.Execute(ctx, "GET", key)
	return reply.Bytes, reply.Kind == KindBulk, err
}

// GetInteger returns the value of a key that holds a decimal integer, such as a balance.
func (c *Client) GetInteger(ctx context.Context, key string) (value int64, found bool, err error) {
	text, found, err := c.Get(ctx, key)
	if !found {
		return 0, false, err
	}
	if value, err = strconv.ParseInt(string(text), 10, 64); err != nil {
		return 0, false, newArgumentError("the key's value of %d bytes is not a 64-bit decimal integer", len(text))
	}
	return value, true, nil
}

// GetMultiple reads keys atomically (MGET). The value of a missing key is nil.
func (c *Client) GetMultiple(ctx context.Context, keys ...string) ([][]byte, error) {
	reply, err := c.Execute(ctx, append([]string{"MGET"}, keys...)...)
	var values [][]byte
	for reply.Count > 0 {
		values = append(values, reply.PopElement().Bytes)
	}
	return values, err
}

// CountExisting returns how many of keys exist (EXISTS).
func (c *Client) CountExisting(ctx context.Context, keys ...string) (int64, error) {
	return getInteger(c.Execute(ctx, append([]string{"EXISTS"}, keys...)...))
}

// NoExpiry is the time to live of a key that does not expire.
const NoExpiry time.Duration = -1

// GetTTL returns the time to live of key (PTTL), or NoExpiry.
func (c *Client) GetTTL(ctx context.Context, key string) (ttl time.Duration, found bool, err error) {
	const missingKey, persistentKey = -2, -1
	switch milliseconds, err := getInteger(c.Execute(ctx, "PTTL", key)); {
	case err != nil || milliseconds == missingKey:
		return 0, false, err
	case milliseconds == persistentKey:
		return NoExpiry, true, nil
	default:
		return time.Duration(milliseconds) * time.Millisecond, true, nil
	}
}

// Set stores value at key and removes any expiry.
func (c *Client) Set(ctx context.Context, key string, value []byte) error {
	_, err := c.Execute(ctx, "SET", key, string(value))
	return err
}

// SetOptions holds the options of SET. At most one of the three conditions may be set.
type SetOptions struct {
	IfAbsent  bool   // NX
	IfPresent bool   // XX
	IfEqual   []byte // IFEQ, unless nil
	// TTL (PX) is rounded up to milliseconds. Zero means no expiry, unless KeepTTL is set.
	TTL     time.Duration
	KeepTTL bool
	// RequestID (ID), unless empty, makes a repeat return the first result and change nothing. The client
	// then also resends the write after a lost reply.
	RequestID string
}

func (o SetOptions) buildArguments(key string, value []byte) []string {
	arguments := []string{"SET", key, string(value)}
	if o.IfAbsent {
		arguments = append(arguments, "NX")
	}
	if o.IfPresent {
		arguments = append(arguments, "XX")
	}
	if o.IfEqual != nil {
		arguments = append(arguments, "IFEQ", string(o.IfEqual))
	}
	if o.TTL != 0 {
		arguments = append(arguments, "PX", formatDuration(o.TTL, time.Millisecond))
	}
	if o.KeepTTL {
		arguments = append(arguments, "KEEPTTL")
	}
	if o.RequestID != "" {
		arguments = append(arguments, "ID", o.RequestID)
	}
	return arguments
}

// SetWithOptions stores value at key if the condition in options holds, and reports whether it did.
func (c *Client) SetWithOptions(ctx context.Context, key string, value []byte, options SetOptions) (isSet bool, err error) {
	reply, err := c.Execute(ctx, options.buildArguments(key, value)...)
	return reply.Kind == KindSimpleString, err
}

// SwapValue is SetWithOptions that returns the previous value, whether or not the condition held (SET GET).
func (c *Client) SwapValue(ctx context.Context, key string, value []byte, options SetOptions) (previous []byte, found bool, err error) {
	reply, err := c.Execute(ctx, append(options.buildArguments(key, value), "GET")...)
	return reply.Bytes, reply.Kind == KindBulk, err
}

// SetMultiple stores all values atomically (MSET).
func (c *Client) SetMultiple(ctx context.Context, values map[string][]byte) error {
	arguments := []string{"MSET"}
	for key, value := range values {
		arguments = append(arguments, key, string(value))
	}
	_, err := c.Execute(ctx, arguments...)
	return err
}

// Delete removes keys atomically and returns how many existed.
func (c *Client) Delete(ctx context.Context, keys ...string) (deletedCount int64, err error) {
	return getInteger(c.Execute(ctx, append([]string{"DEL"}, keys...)...))
}

// DeleteIfEqual removes key if it holds expected (DELIFEQ).
func (c *Client) DeleteIfEqual(ctx context.Context, key string, expected []byte) (isDeleted bool, err error) {
	return getBoolean(c.Execute(ctx, "DELIFEQ", key, string(expected)))
}

// IncrementBy adds delta, which may be negative, and returns the new value (INCRBY).
// It has no request ID, so a failover can leave its outcome unknown. Use Debit and Credit for money.
func (c *Client) IncrementBy(ctx context.Context, key string, delta int64) (int64, error) {
	return getInteger(c.Execute(ctx, "INCRBY", key, strconv.FormatInt(delta, 10)))
}

// SetTTL makes key expire after ttl, rounded up to milliseconds (PEXPIRE). A ttl that is not
// positive deletes the key, except that NoExpiry is refused.
func (c *Client) SetTTL(ctx context.Context, key string, ttl time.Duration) (found bool, err error) {
	if ttl == NoExpiry {
		return false, newArgumentError("ttl is NoExpiry: use RemoveTTL")
	}
	return getBoolean(c.Execute(ctx, "PEXPIRE", key, formatDuration(ttl, time.Millisecond)))
}

// RemoveTTL removes the expiry of key (PERSIST), and reports whether it had one.
func (c *Client) RemoveTTL(ctx context.Context, key string) (hadTTL bool, err error) {
	return getBoolean(c.Execute(ctx, "PERSIST", key))
}

// Decision is the result of a debit or credit.
type Decision struct {
	// IsApproved is false if a debit exceeded the balance or a Void had blocked its ID. The balance is then unchanged.
	IsApproved bool
	Remaining  int64
}

// NewRequestID returns 96 random bits as 16 characters of base64url, which any text format preserves.
func NewRequestID() string {
	var id [12]byte
	rand.Read(id[:]) // never returns an error
	return base64.RawURLEncoding.EncodeToString(id[:])
}

// Debit subtracts a positive amount from the balance at key, unless the result would be negative.
// It is applied at most once. If the outcome is unknown, the error holds the generated request ID.
func (c *Client) Debit(ctx context.Context, key string, amount int64) (Decision, error) {
	return c.DebitWithID(ctx, key, amount, NewRequestID())
}

// DebitWithID is Debit with the caller's request ID. Within the cluster's request_id_retention,
// every call with the same key and ID returns the first call's result and changes nothing more.
func (c *Client) DebitWithID(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	return c.changeBalance(ctx, "DEBIT", key, amount, requestID)
}

// Credit adds a positive amount to the balance at key, at most once.
func (c *Client) Credit(ctx context.Context, key string, amount int64) (Decision, error) {
	return c.CreditWithID(ctx, key, amount, NewRequestID())
}

// CreditWithID is Credit with the caller's request ID. See DebitWithID.
func (c *Client) CreditWithID(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	return c.changeBalance(ctx, "CREDIT", key, amount, requestID)
}

func (c *Client) changeBalance(ctx context.Context, command, key string, amount int64, requestID string) (Decision, error) {
	reply, err := c.Execute(ctx, command, key, strconv.FormatInt(amount, 10), requestID)
	if err != nil {
		return Decision{}, err
	}
	approval, remaining := reply.PopElement(), reply.PopElement()
	if approval.Kind != KindInteger || remaining.Kind != KindInteger {
		return Decision{}, &UnknownOutcomeError{RequestID: requestID, Cause: fmt.Errorf("the reply to %s is not two integers", command)}
	}
	return Decision{IsApproved: approval.Integer == 1, Remaining: remaining.Integer}, nil
}

func getInteger(reply Reply, err error) (int64, error) { return reply.Integer, err }

func getBoolean(reply Reply, err error) (bool, error) { return reply.Integer == 1, err }

// formatDuration returns duration as a number of units. It rounds away from 0, which some options take as "none".
func formatDuration(duration, unit time.Duration) string {
	return strconv.FormatInt(int64(duration/unit)+int64(cmp.Compare(duration%unit, 0)), 10)
}
