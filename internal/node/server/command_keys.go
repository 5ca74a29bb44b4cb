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
	// minCount is the lowest value of that number.
	minCount int64
	// followsStreams replaces the other fields in XREAD.
	followsStreams bool
}

var (
	streamKeys    = keyPositions{followsStreams: true}
	singleKey     = keyPositions{first: 1, last: 1, step: 1}
	twoKeys       = keyPositions{first: 1, last: 2, step: 1}
	allKeys       = keyPositions{first: 1, last: -1, step: 1}
	keyValuePairs = keyPositions{first: 1, last: -1, step: 2}
	countedKeys   = keyPositions{first: 2, last: 2, step: 1, isCounted: true, minCount: 1}
	scriptKeys    = keyPositions{first: 3, last: 3, step: 1, isCounted: true}
	functionKeys  = keyPositions{first: 3, last: 3, step: 1, isCounted: true, minCount: 1}
)

func (p keyPositions) appendKeys(keys, arguments [][]byte) ([][]byte, error) {
	if p.followsStreams {
		streams, _, err := findStreamKeys(arguments)
		return append(keys, streams...), err
	}
	last := p.last
	if p.isCounted {
		count, err := parseBoundedInteger("numkeys", arguments[p.first-1], p.minCount, int64(len(arguments)-p.first))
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
