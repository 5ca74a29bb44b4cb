package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// codedError is an error reply that starts with its own code. Every other error gets the code ERR.
type codedError string

func (e codedError) Error() string { return string(e) }

// NewCodedError returns an error whose reply is text, which begins with the error code.
func NewCodedError(text string) error { return codedError(text) }

// Where Redis has the same error, the text is the same, because clients match on it.
var (
	errSyntax     = errors.New("syntax error")
	errNotInteger = errors.New("value is not an integer or out of range")
	errOverflow   = errors.New("increment or decrement would overflow")
	errNotFloat   = errors.New("value is not a valid float")
	errWrongType  = codedError("WRONGTYPE Operation against a key holding the wrong kind of value")
)

var resultErrors = map[kv.ResultKind]error{
	kv.ResultNotInteger:      errNotInteger,
	kv.ResultOverflow:        errOverflow,
	kv.ResultForbidden:       errPaymentKeys,
	kv.ResultWrongType:       errWrongType,
	kv.ResultNotFloat:        errNotFloat,
	kv.ResultNotFinite:       errors.New("increment would produce NaN or Infinity"),
	kv.ResultFieldNotInteger: errors.New("hash value is not an integer"),
	kv.ResultFieldNotFloat:   errors.New("hash value is not a float"),
	kv.ResultValueTooLarge:   fmt.Errorf("string exceeds maximum allowed size (%d bytes)", kv.MaxValueSize),
	kv.ResultHashTooLarge:    fmt.Errorf("%w: a hash may have at most %d fields and %d bytes", resp.ErrLimit, kv.MaxHashFields, kv.MaxHashSize),
}

// ErrCrossSlot refuses a request whose keys must share a slot.
var ErrCrossSlot error = codedError("CROSSSLOT Keys in request don't hash to the same slot")

func appendError(output []byte, err error) []byte {
	if coded, isCoded := errors.AsType[codedError](err); isCoded {
		return resp.AppendError(output, string(coded))
	}
	return resp.AppendError(output, "ERR "+err.Error())
}

func newArityError(commandName string) error {
	return fmt.Errorf("wrong number of arguments for '%s' command", commandName)
}

// quoteArgument makes a client's bytes fit for an error message: short, printable ASCII.
func quoteArgument(argument []byte) string {
	const maxSize = 64
	if len(argument) > maxSize {
		return fmt.Sprintf("%+q...", argument[:maxSize])
	}
	return fmt.Sprintf("%+q", argument)
}
