package server

import (
	"bytes"
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// listStringCommands returns the commands that read and change a string at once, change a part of it, or give it another key.
func listStringCommands() []command {
	return []command{
		{name: "getrange", arity: 4, role: roleRead, keys: singleKey, read: readRange, readsOnlyValues: true},
		{name: "substr", arity: 4, role: roleRead, keys: singleKey, read: readRange, readsOnlyValues: true},
		{name: "getdel", arity: 2, role: roleWrite, keys: singleKey, parseWrite: parseGetDel, isAllowedAtMemoryLimit: true},
		{name: "getex", arity: -2, role: roleWrite, keys: singleKey, parseWrite: parseGetEx, isAllowedAtMemoryLimit: true},
		{name: "getset", arity: 3, role: roleWrite, keys: singleKey, parseWrite: parseGetSet},
		{name: "msetnx", arity: -3, role: roleWrite, keys: keyValuePairs, parseWrite: parseMSetNX, appendResult: appendIntegerResult},
		{name: "importkey", arity: -8, role: roleWrite, keys: singleKey, parseWrite: parseImportKey},
		{name: "append", arity: 3, role: roleWrite, keys: singleKey, parseWrite: newValueParser(kv.OpAppend)},
		{name: "setrange", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseSetRange},
		{name: "getbit", arity: 3, role: roleRead, keys: singleKey, read: readBit, readsOnlyValues: true},
		{name: "setbit", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseSetBit},
		{name: "incrbyfloat", arity: 3, role: roleWrite, keys: singleKey, parseWrite: newValueParser(kv.OpIncrByFloat)},
		{name: "rename", arity: 3, role: roleWrite, keys: twoKeys, parseWrite: newRenameParser(kv.ConditionNone), appendResult: newRenameReply(appendResult)},
		{
			name: "renamenx", arity: 3, role: roleWrite, keys: twoKeys,
			parseWrite: newRenameParser(kv.ConditionIfAbsent), appendResult: newRenameReply(appendIntegerResult),
		},
		{name: "copy", arity: -3, role: roleWrite, keys: twoKeys, parseWrite: parseCopy, appendResult: appendCopyResult},
	}
}

func readRange(output []byte, state *kv.State, r *session.Request) []byte {
	start, isStartValid := resp.ParseInteger(r.Arguments[1])
	end, isEndValid := resp.ParseInteger(r.Arguments[2])
	if !isStartValid || !isEndValid {
		return appendError(output, errNotInteger)
	}
	value, keyType := state.GetTypedValue(r.Arguments[0])
	if r.ExtraCost = len(value); keyType == kv.TypeHash {
		return appendError(output, errWrongType)
	}
	isReversed, size := start < 0 && start > end, int64(len(value))
	if start < 0 {
		start = max(start+size, 0)
	}
	if end < 0 {
		end = max(end+size, 0)
	}
	if end = min(end, size-1); isReversed || start > end {
		return resp.AppendBulk(output, "")
	}
	return resp.AppendBulk(output, value[start:end+1])
}

func parseGetDel(write *kv.Command, _ [][]byte) error {
	write.Op, write.ReturnsPrevious = kv.OpGetDel, true
	return nil
}

func parseGetEx(write *kv.Command, arguments [][]byte) (err error) {
	var expiry expiryOption
	isPersistent := false
	for options := arguments[2:]; len(options) > 0; {
		switch {
		case isKeyword(options[0], "persist") && !expiry.isSet():
			isPersistent, options = true, options[1:]
		case len(options) > 1 && !isPersistent && expiry.acceptOption(options[0], options[1]):
			options = options[2:]
		default:
			return errSyntax
		}
	}
	write.Op, write.ReturnsPrevious, write.KeepsTTL = kv.OpGetEx, true, len(arguments) == 2
	if expiry.isSet() {
		if write.TTL, err = expiry.parseTTL(write, arguments[0]); write.TTL == 0 {
			write.Op = kv.OpGetDel
		}
	}
	return err
}

func parseGetSet(write *kv.Command, arguments [][]byte) error {
	write.ReturnsPrevious = true
	return parseSet(write, arguments)
}

func parseMSetNX(write *kv.Command, arguments [][]byte) error {
	err := parseMSet(write, arguments)
	write.Op = kv.OpMSetIfAbsent
	return err
}

// newValueParser parses "name key value".
func newValueParser(op kv.Op) writeParser {
	return func(write *kv.Command, arguments [][]byte) error {
		write.Op, write.Values = op, append(write.Values, arguments[2])
		return nil
	}
}

func parseSetRange(write *kv.Command, arguments [][]byte) (err error) {
	write.Op, write.Values = kv.OpSetRange, append(write.Values, arguments[3])
	if write.Amount, err = parseInteger(arguments[2]); write.Amount < 0 {
		return errors.New("offset is out of range")
	}
	return err
}

func newRenameParser(condition kv.Condition) writeParser {
	return func(write *kv.Command, _ [][]byte) error {
		write.Op, write.Condition = kv.OpRename, condition
		return nil
	}
}

func newRenameReply(appendOther resultFunc) resultFunc {
	return func(output []byte, version resp.Version, result *kv.Result) []byte {
		if result.Kind == kv.ResultNoKey {
			return resp.AppendError(output, "ERR no such key")
		}
		return appendOther(output, version, result)
	}
}

func parseCopy(write *kv.Command, arguments [][]byte) error {
	write.Op, write.Condition = kv.OpCopy, kv.ConditionIfAbsent
	for options := arguments[3:]; len(options) > 0; {
		switch {
		case isKeyword(options[0], "replace"):
			write.Condition, options = kv.ConditionNone, options[1:]
		case len(options) == 1 || !isKeyword(options[0], "db"):
			return errSyntax
		case string(options[1]) != "0":
			return errors.New("DB index is out of range")
		default:
			options = options[2:]
		}
	}
	if bytes.Equal(arguments[1], arguments[2]) {
		return errors.New("source and destination objects are the same")
	}
	return nil
}

func appendCopyResult(output []byte, version resp.Version, result *kv.Result) []byte {
	if result.Kind == kv.ResultNoKey {
		return appendFlag(output, false)
	}
	return appendIntegerResult(output, version, result)
}
