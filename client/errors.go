package client

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// The two outcomes of a failed request. No error matches both.
var (
	// ErrNotExecuted means that the call changed no value and never will.
	ErrNotExecuted = errors.New("leasekv: not executed")
	// ErrUnknownOutcome means that a write may have taken effect, or still may. See UnknownOutcomeError.
	ErrUnknownOutcome = errors.New("leasekv: unknown outcome")
)

// Causes of a failure, for errors.Is. A context's error and *ServerError are causes too.
var (
	// ErrInvalidArgument reports a request or option that the client rejects without sending it.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrOverloaded reports that Options.MaxPendingCount or Options.MaxPendingSize is reached, or that
	// the shard could not execute a write before its deadline.
	ErrOverloaded = errors.New("the shard is overloaded")
	// ErrRetryTimeout reports that no leader accepted the request within Options.RetryTimeout.
	ErrRetryTimeout = routing.ErrRetryTimeout
	// ErrWrongNode reports a node of another cluster, init or restore at one of Options.Addresses or at a member's address.
	ErrWrongNode = routing.ErrWrongNode
	// ErrClosed reports that the Client is closed.
	ErrClosed = errors.New("the client is closed")
	// ErrNoKey reports a payment on a key that does not exist.
	ErrNoKey = errors.New("the key does not exist")
	// ErrIDConflict reports a request ID that was already used on the key with other arguments.
	ErrIDConflict = errors.New("the request ID was used with other arguments")
	// ErrBadValue reports a payment on a value that is not a 64-bit integer, or whose result would not be one.
	ErrBadValue = errors.New("the balance is not a 64-bit integer")
	// ErrHeld reports a write that would replace or delete a key with open holds. SetLimit changes such a key.
	ErrHeld = errors.New("the key has open holds")
	// ErrNoHold reports a capture or a raise of a request ID whose status does not permit it.
	ErrNoHold = errors.New("the request ID is not a hold")
	// ErrWrongKeys reports a raise whose limits are not those of its hold.
	ErrWrongKeys = errors.New("the hold has other limits")
	// ErrNoVoid reports a Void of a request that cannot be reversed.
	ErrNoVoid = errors.New("the request cannot be voided")
	// ErrFeedTrimmed reports that records after a cursor of the change feed are no longer retained.
	ErrFeedTrimmed = errors.New("the feed no longer has the records after the cursor")
	// ErrFeedHistory reports a cursor from another shard or cluster, or of a record that a recover or restore has discarded.
	ErrFeedHistory = errors.New("the cursor is from another history")
)

// UnknownOutcomeError reports a write that may or may not take effect.
type UnknownOutcomeError struct {
	// RequestID is set if the write has one. Repeating the call with it returns the outcome, and
	// applies the write only if no earlier attempt did.
	RequestID string
	Cause     error
}

func (e *UnknownOutcomeError) Error() string {
	if e.RequestID == "" {
		return fmt.Sprintf("%v: %v", ErrUnknownOutcome, e.Cause)
	}
	return fmt.Sprintf("%v of request ID %+q: %v", ErrUnknownOutcome, e.RequestID, e.Cause)
}

// Unwrap returns ErrUnknownOutcome and the cause.
func (e *UnknownOutcomeError) Unwrap() []error { return []error{ErrUnknownOutcome, e.Cause} }

// ServerError is an error reply.
type ServerError struct {
	// Message starts with the error code, such as ERR or NOKEY.
	Message string
}

func (e *ServerError) Error() string { return e.Message }

// decidedErrors holds the codes that the log decides, and that therefore cover every attempt of a request with an ID.
var decidedErrors = map[string]error{
	"NOKEY": ErrNoKey, "IDCONFLICT": ErrIDConflict, "BADVALUE": ErrBadValue,
	"HELD": ErrHeld, "NOHOLD": ErrNoHold, "WRONGKEYS": ErrWrongKeys, "NOVOID": ErrNoVoid,
}

// Unwrap returns the cause that belongs to the error code, such as ErrNoKey, or nil if there is none.
func (e *ServerError) Unwrap() error {
	code, _, _ := strings.Cut(e.Message, " ")
	return cmp.Or(decidedErrors[code], feedErrors[code])
}

var feedErrors = map[string]error{feedstream.CodeTrimmed: ErrFeedTrimmed, feedstream.CodeHistory: ErrFeedHistory}

type notExecutedError struct{ cause error }

func (e notExecutedError) Error() string   { return fmt.Sprintf("%v: %v", ErrNotExecuted, e.cause) }
func (e notExecutedError) Unwrap() []error { return []error{ErrNotExecuted, e.cause} }

func newArgumentError(format string, values ...any) error {
	return notExecutedError{fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, values...))}
}
