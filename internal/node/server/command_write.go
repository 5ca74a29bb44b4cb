package server

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

type (
	writeParser = func(write *kv.Command, arguments [][]byte) error
	resultFunc  = func(output []byte, version resp.Version, result *kv.Result) []byte
)

func parseInteger(argument []byte) (int64, error) {
	if value, isValid := resp.ParseInteger(argument); isValid {
		return value, nil
	}
	return 0, errNotInteger
}

// setOptions holds the arguments of SET that are parsed last.
type setOptions struct{ expiryOption }

func parseSet(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.Values = kv.OpSet, append(write.Values, arguments[2])
	var deferred setOptions
	for options := arguments[3:]; len(options) > 0; {
		size, err := deferred.parseOption(write, options)
		if err != nil {
			return err
		}
		options = options[size:]
	}
	if !deferred.isSet() {
		return nil
	}
	// The TTL would differ when the request is resent.
	if deferred.format.isAbsolute && write.Op == kv.OpSetOnce {
		return errors.New("ID cannot be combined with EXAT or PXAT: use EX or PX")
	}
	if write.TTL, err = deferred.parseTTL(write, []byte("set")); write.TTL == 0 {
		write.Op = kv.OpSetExpired
	}
	return err
}

// parseOption parses the first of options, and returns the number of arguments that it has.
func (o *setOptions) parseOption(write *kv.Command, options [][]byte) (size int, err error) {
	switch name := options[0]; {
	case isKeyword(name, "get"):
		write.ReturnsPrevious = true
	case isKeyword(name, "nx"):
		return 1, setCondition(write, kv.ConditionIfAbsent)
	case isKeyword(name, "xx"):
		return 1, setCondition(write, kv.ConditionIfPresent)
	case isKeyword(name, "keepttl") && !o.isSet():
		write.KeepsTTL = true
	case len(options) > 1:
		return 2, o.parseValueOption(write, name, options[1])
	default:
		return 0, errSyntax
	}
	return 1, nil
}

func (o *setOptions) parseValueOption(write *kv.Command, name, value []byte) error {
	switch {
	case isKeyword(name, "ifeq") && write.Condition == kv.ConditionNone:
		write.Condition, write.Expected = kv.ConditionIfEqual, value
	case isKeyword(name, "limit") && !write.HasLimit:
		if write.Op == kv.OpSet {
			write.Op = kv.OpSetBalance
		}
		if write.Amount, write.HasLimit = resp.ParseInteger(value); !write.HasLimit {
			return fmt.Errorf("LIMIT is %s, expected a 64-bit integer", quoteArgument(value))
		}
	case isKeyword(name, "id") && write.Op != kv.OpSetOnce:
		write.Op, write.RequestID = kv.OpSetOnce, value
		return checkRequestID("request_id", value)
	case write.KeepsTTL || !o.acceptOption(name, value):
		return errSyntax
	}
	return nil
}

func setCondition(write *kv.Command, condition kv.Condition) error {
	if write.Condition != kv.ConditionNone && write.Condition != condition {
		return errSyntax
	}
	write.Condition = condition
	return nil
}

func parseSetNX(write *kv.Command, arguments [][]byte) error {
	write.Condition = kv.ConditionIfAbsent
	return parseSet(write, arguments)
}

func newSetExParser(format timeFormat) writeParser {
	return func(write *kv.Command, arguments [][]byte) (err error) {
		write.Op, write.Values = kv.OpSet, append(write.Values, arguments[3])
		write.TTL, err = format.parsePositiveTime(write, arguments[0], arguments[2])
		return err
	}
}

func parseMSet(write *kv.Command, arguments [][]byte) error {
	if len(arguments)%2 == 0 {
		return newArityError(findCommand(arguments[0]).name)
	}
	write.Op = kv.OpMSet
	for index := 2; index < len(arguments); index += 2 {
		write.Values = append(write.Values, arguments[index])
	}
	return nil
}

func parseDel(write *kv.Command, _ [][]byte) error {
	write.Op = kv.OpDel
	return nil
}

func parseDelIfEq(write *kv.Command, arguments [][]byte) error {
	write.Op, write.Expected = kv.OpDelIfEq, arguments[2]
	return nil
}

// newIncrementParser parses "name key [amount]"; sign is 1 or -1.
func newIncrementParser(sign int64) writeParser {
	return func(write *kv.Command, arguments [][]byte) error {
		amount, isValid := int64(1), true
		if len(arguments) > 2 {
			amount, isValid = resp.ParseInteger(arguments[2])
		}
		if !isValid {
			return errNotInteger
		}
		if sign < 0 && amount == math.MinInt64 {
			return errors.New("decrement would overflow")
		}
		write.Op, write.Amount = kv.OpIncrBy, sign*amount
		return nil
	}
}

func newExpireParser(format timeFormat) writeParser {
	return func(write *kv.Command, arguments [][]byte) (err error) {
		write.Op = kv.OpExpire
		if write.ExpireFlags, err = parseExpireFlags(arguments[3:]); err != nil {
			return err
		}
		write.TTL, err = format.parseTTL(write, arguments[0], arguments[2])
		return err
	}
}

func parseExpireFlags(options [][]byte) (flags kv.ExpireFlags, err error) {
	for _, option := range options {
		switch {
		case isKeyword(option, "nx"):
			flags |= kv.ExpireIfPersistent
		case isKeyword(option, "xx"):
			flags |= kv.ExpireIfVolatile
		case isKeyword(option, "gt"):
			flags |= kv.ExpireIfGreater
		case isKeyword(option, "lt"):
			flags |= kv.ExpireIfLess
		default:
			return 0, codedError("ERR Unsupported option " + strings.Trim(quoteArgument(option), `"`))
		}
	}
	if flags&kv.ExpireIfPersistent != 0 && flags != kv.ExpireIfPersistent {
		return 0, errors.New("NX and XX, GT or LT options at the same time are not compatible")
	}
	if flags&kv.ExpireIfGreater != 0 && flags&kv.ExpireIfLess != 0 {
		return 0, errors.New("GT and LT options at the same time are not compatible")
	}
	return flags, nil
}

func parsePersist(write *kv.Command, _ [][]byte) error {
	write.Op = kv.OpPersist
	return nil
}

func parseDebit(write *kv.Command, arguments [][]byte) error {
	return parseAmountAndID(write, kv.OpDebit, arguments[2], arguments[3])
}

func parseCredit(write *kv.Command, arguments [][]byte) error {
	return parseAmountAndID(write, kv.OpCredit, arguments[2], arguments[3])
}

func parseAmountAndID(write *kv.Command, op kv.Op, amountText, requestID []byte) error {
	amount, isValid := resp.ParseInteger(amountText)
	if !isValid || amount <= 0 {
		return fmt.Errorf("amount %s is not a positive 64-bit integer", quoteArgument(amountText))
	}
	// An unset variable in the caller must not make all of its debits duplicates of the first.
	if len(requestID) == 0 {
		return errors.New("request_id is empty")
	}
	write.Op, write.Amount, write.RequestID = op, amount, requestID
	return nil
}

// appendStatusResult is appendResult, but turns an integer into OK.
func appendStatusResult(output []byte, version resp.Version, result *kv.Result) []byte {
	if result.Kind == kv.ResultInteger {
		return resp.AppendSimpleString(output, "OK")
	}
	return appendResult(output, version, result)
}

// appendIntegerResult is appendResult, but turns OK and Nil into 1 and 0.
func appendIntegerResult(output []byte, version resp.Version, result *kv.Result) []byte {
	if result.Kind == kv.ResultOK || result.Kind == kv.ResultNil {
		return appendFlag(output, result.Kind == kv.ResultOK)
	}
	return appendResult(output, version, result)
}

// appendResult appends the reply to an applied write.
func appendResult(output []byte, version resp.Version, result *kv.Result) []byte {
	if result.Payment != nil {
		return appendPaymentResult(output, version, result)
	}
	switch result.Kind {
	case kv.ResultOK:
		return resp.AppendSimpleString(output, "OK")
	case kv.ResultNil:
		return resp.AppendNull(output, version)
	case kv.ResultInteger:
		return resp.AppendInteger(output, result.Integer)
	case kv.ResultBulk:
		return resp.AppendBulk(output, result.Value)
	case kv.ResultDecision:
		return resp.AppendInteger(appendFlag(resp.AppendArrayHeader(output, 2), result.IsApproved), result.Integer)
	case kv.ResultNoKey:
		return resp.AppendError(output, "NOKEY the key does not exist")
	case kv.ResultIDConflict:
		return resp.AppendError(output, "IDCONFLICT request_id was already used on this key with another command, amount or option")
	case kv.ResultHeld:
		return resp.AppendError(output, heldMessage)
	}
	if err := resultErrors[result.Kind]; err != nil {
		return appendError(output, err)
	}
	return appendError(output, fmt.Errorf("the state machine refused the command with result kind %d", result.Kind))
}

// appendRememberedResult avoids the code ERR, which means that a corrected request may reuse its request ID.
func appendRememberedResult(output []byte, version resp.Version, result *kv.Result) []byte {
	if result.Payment != nil || result.Kind != kv.ResultNotInteger && result.Kind != kv.ResultOverflow {
		return appendResult(output, version, result)
	}
	cause := errNotInteger
	if result.Kind == kv.ResultOverflow {
		cause = errOverflow
	}
	return resp.AppendError(output, "BADVALUE "+cause.Error()+rememberedSuffix)
}

func appendFlag(output []byte, isSet bool) []byte {
	if isSet {
		return resp.AppendInteger(output, 1)
	}
	return resp.AppendInteger(output, 0)
}
