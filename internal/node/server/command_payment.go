package server

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// optionNames are the options of the payment commands and of SET. As an ID, one of them means that the caller has omitted the ID.
var optionNames = []string{
	"hold", "partial", "force", "raise", "init", "count", "attempt", "unless", "more", "amount",
	"id", "nx", "xx", "ifeq", "get", "ex", "px", "keepttl", "limit",
}

// checkRequestID checks the named argument of a command other than DEBIT and CREDIT.
func checkRequestID(name string, requestID []byte) error {
	if slices.ContainsFunc(optionNames, func(option string) bool { return isKeyword(requestID, option) }) {
		return fmt.Errorf("%s is missing: %s is the name of an option, and cannot be an ID", name, quoteArgument(requestID))
	}
	return checkRequestIDSize(name, requestID)
}

// checkRequestIDSize refuses an empty ID, so that an unset variable in the caller does not make all of its requests repeats of the first.
func checkRequestIDSize(name string, requestID []byte) error {
	if len(requestID) == 0 || len(requestID) > kv.MaxRequestIDSize {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", name, len(requestID), kv.MaxRequestIDSize)
	}
	return nil
}

// parseBoundedInteger parses the named argument, which must be from lowest to highest.
func parseBoundedInteger(name string, argument []byte, lowest, highest int64) (int64, error) {
	value, isValid := resp.ParseInteger(argument)
	if !isValid || value < lowest || value > highest {
		return 0, fmt.Errorf("%s is %s, expected an integer from %d to %d", name, quoteArgument(argument), lowest, highest)
	}
	return value, nil
}

// parseCapture parses "CAPTURE key hold_id amount request_id [MORE]".
func parseCapture(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.TargetID, write.RequestID = kv.OpCapture, arguments[2], arguments[4]
	options := arguments[5:]
	if write.KeepsHold = len(options) > 0; write.KeepsHold && (len(options) > 1 || !isKeyword(options[0], "more")) {
		return fmt.Errorf("%w: expected CAPTURE key hold_id amount request_id [MORE]", errSyntax)
	}
	write.Amount, err = parseBoundedInteger("amount", arguments[3], 0, math.MaxInt64)
	return cmp.Or(checkRequestID("hold_id", write.TargetID), err, checkRequestID("request_id", write.RequestID))
}

// parseVoid parses "VOID key target_id request_id [AMOUNT n]".
func parseVoid(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.TargetID, write.RequestID, write.Amount = kv.OpVoid, arguments[2], arguments[3], math.MaxInt64
	if options := arguments[4:]; len(options) == 2 && isKeyword(options[0], "amount") {
		write.Amount, err = parseBoundedInteger("AMOUNT", options[1], 1, math.MaxInt64)
	} else if len(options) > 0 {
		err = fmt.Errorf("%w: expected VOID key target_id request_id [AMOUNT n]", errSyntax)
	}
	// The target can be a DEBIT, which accepts any ID. Only "VOID key AMOUNT n" means that both IDs are omitted.
	checkTarget := checkRequestIDSize
	if _, isInteger := resp.ParseInteger(write.RequestID); isInteger && isKeyword(write.TargetID, "amount") {
		checkTarget = checkRequestID
	}
	return cmp.Or(checkTarget("target_id", write.TargetID), checkRequestID("request_id", write.RequestID), err)
}

// parseSetLimit parses "SETLIMIT key limit request_id".
func parseSetLimit(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.RequestID = kv.OpSetLimit, arguments[3]
	write.Amount, err = parseBoundedInteger("limit", arguments[2], 0, math.MaxInt64)
	return cmp.Or(err, checkRequestID("request_id", write.RequestID))
}
