package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// authorizeOption is an option of AUTHORIZE.
type authorizeOption struct {
	name, usage   string
	argumentCount int
	parse         func(write *kv.Command, arguments [][]byte) error
}

var authorizeOptions = []authorizeOption{
	{"hold", "HOLD seconds", 1, parseHold},
	{"partial", "PARTIAL", 0, newModeParser(kv.ModePartial)},
	{"force", "FORCE", 0, newModeParser(kv.ModeForce)},
	{"raise", "RAISE hold_id", 1, parseRaise},
	{"init", "INIT index value seconds", 3, parseInit},
	{"count", "COUNT index", 1, newRoleParser(kv.RoleCount)},
	{"unless", "UNLESS index", 1, newRoleParser(kv.RoleUnless)},
}

var errRepeatedOption = errors.New("the option is repeated")

// parseAuthorize parses "AUTHORIZE numkeys key [key ...] amount request_id [option ...]".
func parseAuthorize(write *kv.Command, arguments [][]byte) (err error) {
	if arguments = arguments[2+len(write.Keys):]; len(arguments) < 2 {
		return fmt.Errorf("numkeys is %d, and amount and request_id must follow those keys", len(write.Keys))
	}
	write.Op, write.KeyOptions = kv.OpAuthorize, append(write.KeyOptions, make([]kv.KeyOption, len(write.Keys))...)
	err = parseNonNegativeAmountAndID(write, arguments[0], arguments[1])
	for options := arguments[2:]; len(options) > 0 && err == nil; {
		options, err = parseAuthorizeOption(write, options)
	}
	return err
}

// parseAuthorizeOption parses the first of options, and returns the others.
func parseAuthorizeOption(write *kv.Command, options [][]byte) (remaining [][]byte, err error) {
	for _, option := range authorizeOptions {
		if !isKeyword(options[0], option.name) {
			continue
		}
		end := 1 + option.argumentCount
		if len(options) < end {
			return nil, fmt.Errorf("%w: expected %s", errSyntax, option.usage)
		}
		if err := option.parse(write, options[1:end]); err != nil {
			return nil, fmt.Errorf("%s: %w", option.usage, err)
		}
		return options[end:], nil
	}
	return nil, fmt.Errorf("%w: %s is not an option of AUTHORIZE", errSyntax, quoteArgument(options[0]))
}

// parseBoundedInteger parses the named argument, which must be from lowest to highest.
func parseBoundedInteger(name string, argument []byte, lowest, highest int64) (int64, error) {
	value, isValid := resp.ParseInteger(argument)
	if !isValid || value < lowest || value > highest {
		return 0, fmt.Errorf("%s is %s, expected an integer from %d to %d", name, quoteArgument(argument), lowest, highest)
	}
	return value, nil
}

func parseSeconds(argument []byte, lowest int64) (time.Duration, error) {
	count, err := parseBoundedInteger("seconds", argument, lowest, int64(MaxTTL/seconds))
	return time.Duration(count) * seconds, err
}

func findKeyOption(write *kv.Command, indexText []byte) (*kv.KeyOption, error) {
	index, err := parseBoundedInteger("index", indexText, 1, int64(len(write.Keys)))
	if err != nil {
		return nil, err
	}
	return &write.KeyOptions[index-1], nil
}

func parseHold(write *kv.Command, arguments [][]byte) (err error) {
	if write.TTL != 0 {
		return errRepeatedOption
	}
	write.TTL, err = parseSeconds(arguments[0], 1)
	return err
}

func newModeParser(mode kv.Mode) writeParser {
	return func(write *kv.Command, _ [][]byte) error {
		if write.Mode != kv.ModeExact && write.Mode != mode {
			return errors.New("PARTIAL and FORCE exclude each other")
		}
		write.Mode = mode
		return nil
	}
}

func parseRaise(write *kv.Command, arguments [][]byte) error {
	if len(write.HoldID) > 0 {
		return errRepeatedOption
	}
	write.HoldID = arguments[0]
	return checkRequestID("hold_id", write.HoldID)
}

func parseInit(write *kv.Command, arguments [][]byte) error {
	option, err := findKeyOption(write, arguments[0])
	if err != nil {
		return err
	}
	if option.HasInitial {
		return errRepeatedOption
	}
	if option.InitialValue, option.HasInitial = resp.ParseInteger(arguments[1]); !option.HasInitial {
		return fmt.Errorf("value %s is not a 64-bit integer", quoteArgument(arguments[1]))
	}
	option.InitialTTL, err = parseSeconds(arguments[2], 0)
	return err
}

func newRoleParser(keyRole kv.Role) writeParser {
	return func(write *kv.Command, arguments [][]byte) error {
		option, err := findKeyOption(write, arguments[0])
		if err != nil {
			return err
		}
		if option.Role != kv.RoleAmount && option.Role != keyRole {
			return fmt.Errorf("key %s has both COUNT and UNLESS", arguments[0])
		}
		option.Role = keyRole
		return nil
	}
}

func parseCapture(write *kv.Command, arguments [][]byte) error {
	write.Op = kv.OpCapture
	return parseNonNegativeAmountAndID(write, arguments[2], arguments[3])
}

func parseVoid(write *kv.Command, arguments [][]byte) error {
	write.Op = kv.OpVoid
	return parseRequestID(write, arguments[2])
}

func parseNonNegativeAmountAndID(write *kv.Command, amountText, requestID []byte) error {
	var isValid bool
	if write.Amount, isValid = resp.ParseInteger(amountText); !isValid || write.Amount < 0 {
		return fmt.Errorf("amount %s is not a non-negative 64-bit integer", quoteArgument(amountText))
	}
	return parseRequestID(write, requestID)
}

func parseRequestID(write *kv.Command, requestID []byte) error {
	write.RequestID = requestID
	return checkRequestID("request_id", requestID)
}

func checkRequestID(name string, requestID []byte) error {
	// An unset variable in the caller must not make all of its requests duplicates of the first.
	if len(requestID) == 0 {
		return fmt.Errorf("%s is empty", name)
	}
	return kv.CheckRequestIDSize(requestID)
}

func readOutcome(output []byte, state *kv.State, r *session.Request) []byte {
	if err := checkRequestID("request_id", r.Arguments[1]); err != nil {
		return appendError(output, err)
	}
	status, amount := state.GetOutcome(r.Arguments[0], r.Arguments[1])
	return appendStatus(output, status, amount)
}

func appendStatus(output []byte, status kv.Status, amount int64) []byte {
	return resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(output, 2), status.String()), amount)
}

func appendAuthorization(output []byte, version resp.Version, result *kv.Result) []byte {
	output = resp.AppendInteger(appendFlag(resp.AppendArrayHeader(output, 5), result.IsApproved), result.Integer)
	output = appendValue(resp.AppendBulk(output, result.Reason.String()), version, result.Value, result.Reason.HasKey())
	output = resp.AppendArrayHeader(output, len(result.Balances))
	for _, balance := range result.Balances {
		output = resp.AppendInteger(output, balance)
	}
	return output
}
