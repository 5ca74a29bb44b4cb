package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// keyPositions locates the keys among the arguments, as COMMAND reports it. A negative last counts from
// the end, and the zero value means that there are no keys.
type keyPositions struct {
	first, last, step int
	// isCounted means that the argument before first is the number of keys. last is then first: one key suffices
	// for routing, and the flag movablekeys would make redis-py send COMMAND GETKEYS before each request.
	isCounted bool
}

var (
	singleKey     = keyPositions{first: 1, last: 1, step: 1}
	allKeys       = keyPositions{first: 1, last: -1, step: 1}
	keyValuePairs = keyPositions{first: 1, last: -1, step: 2}
	countedKeys   = keyPositions{first: 2, last: 2, step: 1, isCounted: true}
	functionKeys  = keyPositions{first: 3, last: 3, step: 1, isCounted: true}
)

func (p keyPositions) appendKeys(keys, arguments [][]byte) ([][]byte, error) {
	last := p.last
	if p.isCounted {
		count, err := parseBoundedInteger("numkeys", arguments[p.first-1], 1, int64(len(arguments)-p.first))
		if err != nil {
			return keys, err
		}
		last += int(count) - 1
	} else if last < 0 {
		last += len(arguments)
	}
	for index := p.first; p.step > 0 && index <= last; index += p.step {
		keys = append(keys, arguments[index])
	}
	return keys, nil
}

// appendKeySpecifications appends the ninth field of a reply to COMMAND.
func (c *command) appendKeySpecifications(output []byte, version resp.Version) []byte {
	p := c.keys
	if p.step == 0 {
		return resp.AppendArrayHeader(output, 0)
	}
	flags := []string{"RW", "access", "update"}
	if c.role == roleRead {
		flags = []string{"RO", "access"}
	}
	output = resp.AppendBulk(resp.AppendMapHeader(resp.AppendArrayHeader(output, 1), version, 3), "flags")
	output = resp.AppendArrayHeader(output, len(flags))
	for _, flag := range flags {
		output = resp.AppendSimpleString(output, flag)
	}
	if p.isCounted {
		output = appendSearchStep(output, version, "begin_search", "index", searchParameter{"index", p.first - 1})
		return appendSearchStep(output, version, "find_keys", "keynum",
			searchParameter{"keynumidx", 0}, searchParameter{"firstkey", 1}, searchParameter{"keystep", p.step})
	}
	if p.last > 0 {
		p.last -= p.first
	}
	output = appendSearchStep(output, version, "begin_search", "index", searchParameter{"index", p.first})
	return appendSearchStep(output, version, "find_keys", "range",
		searchParameter{"lastkey", p.last}, searchParameter{"keystep", p.step}, searchParameter{"limit", 0})
}

type searchParameter struct {
	name  string
	value int
}

func appendSearchStep(output []byte, version resp.Version, name, searchType string, parameters ...searchParameter) []byte {
	output = resp.AppendMapHeader(resp.AppendBulk(output, name), version, 2)
	output = resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(output, "type"), searchType), "spec")
	output = resp.AppendMapHeader(output, version, len(parameters))
	for _, parameter := range parameters {
		output = resp.AppendInteger(resp.AppendBulk(output, parameter.name), int64(parameter.value))
	}
	return output
}

// answerGetKeys answers COMMAND GETKEYS command [argument ...].
func answerGetKeys(_ *connection, output []byte, arguments [][]byte) ([]byte, error) {
	found, err := resolveCommand(findCommand(arguments[2]), arguments[2:])
	if err != nil {
		return nil, err
	}
	keys, err := found.keys.appendKeys(nil, arguments[2:])
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		// redis-py matches on this text.
		return nil, codedError("ERR The command has no key arguments")
	}
	output = resp.AppendArrayHeader(output, len(keys))
	for _, key := range keys {
		output = resp.AppendBulk(output, key)
	}
	return output, nil
}
