package server

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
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
	{"init", "INIT index limit seconds", 3, parseInit},
	{"count", "COUNT index", 1, newRoleParser(kv.RoleCount)},
	{"attempt", "ATTEMPT index", 1, newRoleParser(kv.RoleAttempt)},
	{"unless", "UNLESS index", 1, newRoleParser(kv.RoleUnless)},
}

var errRepeatedOption = errors.New("the option is repeated")

// parseAuthorize parses "AUTHORIZE numkeys key [key ...] amount request_id [option ...]".
func parseAuthorize(write *kv.Command, arguments [][]byte) (err error) {
	if arguments = arguments[2+len(write.Keys):]; len(arguments) < 2 {
		return fmt.Errorf("numkeys is %d, and amount and request_id must follow those keys", len(write.Keys))
	}
	write.Op, write.KeyOptions = kv.OpAuthorize, append(write.KeyOptions, make([]kv.KeyOption, len(write.Keys))...)
	write.Amount, err = parseBoundedInteger("amount", arguments[0], 0, math.MaxInt64)
	write.RequestID, err = arguments[1], cmp.Or(err, checkRequestID("request_id", arguments[1]))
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
	if len(write.TargetID) > 0 {
		return errRepeatedOption
	}
	write.TargetID = arguments[0]
	return checkRequestID("hold_id", write.TargetID)
}

func parseInit(write *kv.Command, arguments [][]byte) error {
	option, err := findKeyOption(write, arguments[0])
	if err != nil {
		return err
	}
	if option.HasInitial {
		return errRepeatedOption
	}
	if option.InitialLimit, err = parseBoundedInteger("limit", arguments[1], 0, math.MaxInt64); err != nil {
		return err
	}
	option.HasInitial = true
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
			return fmt.Errorf("key %s has more than one of COUNT, ATTEMPT and UNLESS", arguments[0])
		}
		option.Role = keyRole
		return nil
	}
}
