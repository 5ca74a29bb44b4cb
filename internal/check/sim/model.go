package sim

import (
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// modelKeys are the keys that every read returns. Other keys only add bulk and expiry.
var modelKeys = [...]string{"x", "y", "counter", "limit"}

// modelState holds the values of modelKeys. An empty value stands for a missing key.
type modelState [len(modelKeys)]string

func readModelKeys(state *kv.State) (values modelState) {
	for index, key := range modelKeys {
		value, _ := state.GetValue([]byte(key))
		values[index] = string(value)
	}
	return values
}

// findValue returns the variable of key, or an unrelated variable if key is not in modelKeys.
func (s *modelState) findValue(key []byte) *string {
	if index := slices.Index(modelKeys[:], string(key)); index >= 0 {
		return &s[index]
	}
	return new(string)
}

// outcome is the comparable part of a kv.Result.
type outcome struct {
	// reply is set for the commands of package ledger.
	reply      ledger.Reply
	kind       kv.ResultKind
	integer    int64
	isApproved bool
	// transactionReply is the only field that a transaction or a program sets.
	transactionReply string
}

// executeCommand specifies the commands that the clients use. It shares no code with package kv.
func (s *modelState) executeCommand(command *kv.Command) outcome {
	value := s.findValue(command.Keys[0])
	// The clients write only integers to the keys of arithmetic commands; a missing key is 0.
	number, _ := strconv.ParseInt(*value, 10, 64)
	switch command.Op {
	case kv.OpSet, kv.OpMSet:
		for index, key := range command.Keys {
			*s.findValue(key) = string(command.Values[index])
		}
		return outcome{kind: kv.ResultOK}
	case kv.OpAppend:
		*value += string(command.Values[0])
		return outcome{kind: kv.ResultInteger, integer: int64(len(*value))}
	case kv.OpMSetIfAbsent:
		if *value != "" {
			return outcome{kind: kv.ResultNil}
		}
		*value = string(command.Values[0])
		return outcome{kind: kv.ResultOK}
	case kv.OpIncrBy:
		*value = strconv.FormatInt(number+command.Amount, 10)
		return outcome{kind: kv.ResultInteger, integer: number + command.Amount}
	}
	remaining := number + command.Amount
	if command.Op == kv.OpDebit {
		remaining = number - command.Amount
	}
	switch {
	case *value == "":
		return outcome{kind: kv.ResultNoKey}
	case remaining < 0:
		return outcome{kind: kv.ResultDecision, integer: number}
	}
	*value = strconv.FormatInt(remaining, 10)
	return outcome{kind: kv.ResultDecision, integer: remaining, isApproved: true}
}
