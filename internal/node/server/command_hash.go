package server

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

func listHashCommands() []command {
	newRead := func(name string, arity int, read readFunc) command {
		return command{name: name, arity: arity, role: roleRead, keys: singleKey, read: read, readsOnlyValues: true}
	}
	return []command{
		newRead("hget", 3, newFieldReader(readField)),
		newRead("hmget", -3, newHashReader(readFields)),
		newRead("hexists", 3, newFieldReader(readFieldExists)),
		newRead("hstrlen", 3, newFieldReader(readFieldLength)),
		newRead("hlen", 2, newHashReader(readFieldCount)),
		newRead("hgetall", 2, newHashReader(readAllFields)),
		newRead("hkeys", 2, newHashReader(newFieldLister(partField))),
		newRead("hvals", 2, newHashReader(newFieldLister(partValue))),
		{name: "hscan", arity: -3, role: roleRead, keys: singleKey, read: readHashScan, readsOnlyValues: true, estimateExtraCost: estimateHashScanCost},
		newRead("hrandfield", -2, newHashReader(readRandomFields)),
		{name: "hset", arity: -4, role: roleWrite, keys: singleKey, parseWrite: newFieldsParser(kv.OpHashSet)},
		{name: "hmset", arity: -4, role: roleWrite, keys: singleKey, parseWrite: newFieldsParser(kv.OpHashSet), appendResult: appendStatusResult},
		{name: "hsetnx", arity: 4, role: roleWrite, keys: singleKey, parseWrite: newFieldsParser(kv.OpHashSetIfAbsent)},
		{name: "hdel", arity: -3, role: roleWrite, keys: singleKey, parseWrite: parseHashDelete, isAllowedAtMemoryLimit: true},
		{name: "hincrby", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseHashIncrBy},
		{name: "hincrbyfloat", arity: 4, role: roleWrite, keys: singleKey, parseWrite: parseHashIncrByFloat},
	}
}

// newFieldsParser parses "name key field value [field value ...]".
func newFieldsParser(op kv.Op) writeParser {
	return func(write *kv.Command, arguments [][]byte) error {
		if len(arguments)%2 != 0 {
			return newArityError(findCommand(arguments[0]).name)
		}
		var pairs kv.Hash
		for pair := range slices.Chunk(arguments[2:], 2) {
			pairs = pairs.AppendField(pair[0], pair[1])
		}
		write.Op, write.Values = op, append(write.Values, pairs)
		return nil
	}
}

func setFieldNames(write *kv.Command, op kv.Op, fields [][]byte) {
	var pairs kv.Hash
	for _, field := range fields {
		pairs = pairs.AppendField(field, nil)
	}
	write.Op, write.Values = op, append(write.Values, pairs)
}

func parseHashDelete(write *kv.Command, arguments [][]byte) error {
	setFieldNames(write, kv.OpHashDelete, arguments[2:])
	return nil
}

func parseHashIncrBy(write *kv.Command, arguments [][]byte) (err error) {
	setFieldNames(write, kv.OpHashIncrBy, arguments[2:3])
	write.Amount, err = parseInteger(arguments[3])
	return err
}

func parseHashIncrByFloat(write *kv.Command, arguments [][]byte) error {
	if !kv.IsFloat(arguments[3]) {
		return errNotFloat
	}
	return newFieldsParser(kv.OpHashIncrByFloat)(write, arguments)
}

// hashReader appends the reply for hash, which is empty if the key is missing. arguments follow the key.
type hashReader = func(output []byte, version resp.Version, hash kv.Hash, arguments [][]byte) []byte

func newHashReader(read hashReader) readFunc {
	return func(output []byte, state *kv.State, r *session.Request) []byte {
		value, keyType := state.GetTypedValue(r.Arguments[0])
		if r.ExtraCost = len(value); keyType == kv.TypeString {
			return appendError(output, errWrongType)
		}
		return read(output, r.Version, value, r.Arguments[1:])
	}
}

// newFieldReader is newHashReader for a command that uses only the field in its first argument.
func newFieldReader(read hashReader) readFunc {
	return func(output []byte, state *kv.State, r *session.Request) []byte {
		part, keyType, readSize := state.GetHashField(r.Arguments[0], r.Arguments[1])
		if r.ExtraCost = readSize; keyType == kv.TypeString {
			return appendError(output, errWrongType)
		}
		return read(output, r.Version, part, r.Arguments[1:])
	}
}

func readField(output []byte, version resp.Version, hash kv.Hash, arguments [][]byte) []byte {
	value, found := hash.GetField(arguments[0])
	return appendValue(output, version, value, found)
}

func readFields(output []byte, version resp.Version, hash kv.Hash, arguments [][]byte) []byte {
	values := hash.GetFields(make([][]byte, 0, 8), arguments)
	if exceedsReplySize(values) {
		return appendError(output, errReplyTooLarge)
	}
	output = resp.AppendArrayHeader(output, len(values))
	for _, value := range values {
		output = appendValue(output, version, value, value != nil)
	}
	return output
}

func exceedsReplySize(values [][]byte) bool {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	return size > MaxReplySize
}

func readFieldExists(output []byte, _ resp.Version, hash kv.Hash, arguments [][]byte) []byte {
	_, found := hash.GetField(arguments[0])
	return appendFlag(output, found)
}

func readFieldLength(output []byte, _ resp.Version, hash kv.Hash, arguments [][]byte) []byte {
	value, _ := hash.GetField(arguments[0])
	return resp.AppendInteger(output, int64(len(value)))
}

func readFieldCount(output []byte, _ resp.Version, hash kv.Hash, _ [][]byte) []byte {
	return resp.AppendInteger(output, int64(hash.CountFields()))
}

// pairParts is a set of the two parts of a hash's pair.
type pairParts uint8

const (
	partField pairParts = 1 << iota
	partValue
)

func appendPairs(output []byte, hash kv.Hash, parts pairParts) []byte {
	for field, value := range hash.ListFields() {
		if parts&partField != 0 {
			output = resp.AppendBulk(output, field)
		}
		if parts&partValue != 0 {
			output = resp.AppendBulk(output, value)
		}
	}
	return output
}

func readAllFields(output []byte, version resp.Version, hash kv.Hash, _ [][]byte) []byte {
	return appendPairs(resp.AppendMapHeader(output, version, hash.CountFields()), hash, partField|partValue)
}

func newFieldLister(part pairParts) hashReader {
	return func(output []byte, _ resp.Version, hash kv.Hash, _ [][]byte) []byte {
		return appendPairs(resp.AppendArrayHeader(output, hash.CountFields()), hash, part)
	}
}

// estimateHashScanCost considers every argument that could be a pattern which examines a byte more than once.
func estimateHashScanCost(state *kv.State, arguments [][]byte) int {
	patternSize := 0
	for _, argument := range arguments[1:] {
		if bytes.ContainsAny(bytes.TrimSuffix(argument, []byte("*")), "*[") {
			patternSize = max(patternSize, len(argument))
		}
	}
	hashSize, _ := state.GetValueSize(arguments[0])
	return min(hashSize*patternSize, maxHashScanCost) * matchStepCost
}

// readHashScan returns all matching fields in one call, as Redis does for a small hash.
func readHashScan(output []byte, state *kv.State, r *session.Request) []byte {
	value, keyType := state.GetTypedValue(r.Arguments[0])
	hash, arguments, parts, partCount := kv.Hash(value), r.Arguments[1:], partField|partValue, 2
	if _, err := parseScanOptions(arguments[:1]); err != nil {
		return appendError(output, err)
	}
	if r.ExtraCost = len(value); keyType == kv.TypeString {
		return appendError(output, errWrongType)
	}
	for index := 1; index < len(arguments); index += 2 {
		if isKeyword(arguments[index], "novalues") {
			arguments, parts, partCount = slices.Concat(arguments[:index], arguments[index+1:]), partField, 1
			break
		}
	}
	options, err := parseScanOptions(arguments)
	if err == nil && options.typeName != nil {
		err = errSyntax
	}
	if err != nil {
		return appendError(output, err)
	}
	var matches kv.Hash
	cost := 0
	for field, value := range hash.ListFields() {
		if cost += len(field) * len(options.pattern); cost > maxHashScanCost {
			return appendError(output, errHashScanCost)
		}
		// The size of the hash pays for about one pass over each field.
		isMatch, stepCount := matchGlobCounting(options.pattern, field)
		if r.ExtraCost += max(stepCount-2*len(field), 0) * matchStepCost; isMatch {
			matches = matches.AppendField(field, value)
		}
	}
	output = resp.AppendBulk(resp.AppendArrayHeader(output, 2), "0")
	return appendPairs(resp.AppendArrayHeader(output, partCount*matches.CountFields()), matches, parts)
}

// readRandomFields answers "HRANDFIELD key [count [WITHVALUES]]". A negative count allows repeats.
func readRandomFields(output []byte, version resp.Version, hash kv.Hash, arguments [][]byte) []byte {
	if len(arguments) == 0 {
		if pair := drawPairs(hash, 1); len(pair) > 0 {
			return resp.AppendBulk(output, pair[0])
		}
		return resp.AppendNull(output, version)
	}
	count, err := parseInteger(arguments[0])
	hasValues := len(arguments) > 1
	switch {
	case err != nil:
		return appendError(output, err)
	case len(arguments) > 2 || hasValues && !isKeyword(arguments[1], "withvalues"):
		return appendError(output, errSyntax)
	case count < -kv.MaxHashFields:
		return appendError(output, errors.New("value is out of range"))
	}
	pairs := drawPairs(hash, count)
	if exceedsReplySize(pairs) {
		return appendError(output, errReplyTooLarge)
	}
	elementCount := len(pairs) / 2
	if hasValues && version == resp.Version2 {
		elementCount *= 2
	}
	output = resp.AppendArrayHeader(output, elementCount)
	for pair := range slices.Chunk(pairs, 2) {
		if hasValues && version == resp.Version3 {
			output = resp.AppendArrayHeader(output, 2)
		}
		if output = resp.AppendBulk(output, pair[0]); hasValues {
			output = resp.AppendBulk(output, pair[1])
		}
	}
	return output
}

// drawPairs returns fields and their values alternately. count is the argument of HRANDFIELD.
func drawPairs(hash kv.Hash, count int64) (drawn [][]byte) {
	var pairs [][2][]byte
	for field, value := range hash.ListFields() {
		pairs = append(pairs, [2][]byte{field, value})
	}
	for remaining := max(count, -count); remaining > 0 && len(pairs) > 0; remaining-- {
		index := rand.IntN(len(pairs))
		if drawn = append(drawn, pairs[index][:]...); count > 0 {
			pairs[index], pairs = pairs[0], pairs[1:]
		}
	}
	return drawn
}
