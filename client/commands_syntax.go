package client

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// commandSyntax holds what routing and resending need to know of a command. The indexes count from its name.
type commandSyntax struct {
	class    routing.Class
	keyIndex int
	// requestIDIndex is set for routing.DeduplicatedWrite. In a malformed command it may exceed the last index.
	requestIDIndex int
	// isWritingScript is true if the command can write, and then return any error.
	isWritingScript bool
}

// scriptRefusalPattern matches the errors that no script can return, and those that a script has raised, which undoes its writes.
var scriptRefusalPattern = regexp.MustCompile(`^(NOSCRIPT|TRYAGAIN|CLUSTERDOWN|MOVED|OOM|ERR unknown command) |^ERR unsupported feature version| script: [0-9a-f]{40}$`)

// describeCommand accepts at least two arguments. It leaves their validation to the server.
func describeCommand[T resp.Text](arguments []T) (commandSyntax, error) {
	switch string(arguments[0]) {
	case "GET", "MGET", "EXISTS", "STRLEN", "TYPE", "TTL", "PTTL", "OUTCOME", "BALANCE", "HOLDS", "GETRANGE", "GETBIT", "EXPIRETIME", "PEXPIRETIME",
		"HGET", "HMGET", "HEXISTS", "HSTRLEN", "HLEN", "HGETALL", "HKEYS", "HVALS", "HSCAN", "HRANDFIELD":
		return commandSyntax{class: routing.Read, keyIndex: 1}, nil
	case "DEBIT", "CREDIT", "VOID", "SETLIMIT":
		return commandSyntax{class: routing.DeduplicatedWrite, keyIndex: 1, requestIDIndex: 3}, nil
	case "CAPTURE":
		return commandSyntax{class: routing.DeduplicatedWrite, keyIndex: 1, requestIDIndex: 4}, nil
	case "AUTHORIZE":
		const otherArgumentCount = 4 // the name, numkeys, the amount and the request ID
		keyCount, err := strconv.Atoi(string(arguments[1]))
		if err != nil || keyCount < 1 || keyCount > len(arguments)-otherArgumentCount {
			return commandSyntax{}, newArgumentError("numkeys %.32q of AUTHORIZE must be positive, and precede that many keys, the amount and the request ID", string(arguments[1]))
		}
		return commandSyntax{class: routing.DeduplicatedWrite, keyIndex: 2, requestIDIndex: keyCount + otherArgumentCount - 1}, nil
	case "SET":
		return describeSet(arguments), nil
	case "SETNX", "SETEX", "PSETEX", "MSET", "DEL", "UNLINK", "DELIFEQ", "INCR", "INCRBY", "DECR", "DECRBY", "EXPIRE", "PEXPIRE", "PERSIST",
		"EXPIREAT", "PEXPIREAT", "GETDEL", "GETEX", "GETSET", "MSETNX", "APPEND", "SETRANGE", "SETBIT", "INCRBYFLOAT", "RENAME", "RENAMENX", "COPY",
		"HSET", "HMSET", "HSETNX", "HDEL", "HINCRBY", "HINCRBYFLOAT", "IMPORTKEY":
		return commandSyntax{class: routing.PlainWrite, keyIndex: 1}, nil
	case "EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO":
		if len(arguments) > 3 {
			return commandSyntax{class: routing.PlainWrite, keyIndex: 3, isWritingScript: !strings.HasSuffix(string(arguments[0]), "_RO")}, nil
		}
	}
	return commandSyntax{}, newArgumentError("%.32q is not the upper-case name of a command with a key", string(arguments[0]))
}

// describeSet looks for the option ID. The value of IFEQ is the only other argument that can have that text.
func describeSet[T resp.Text](arguments []T) commandSyntax {
	const firstOptionIndex = 3
	for index := firstOptionIndex; index < len(arguments)-1; index++ {
		switch option := string(arguments[index]); {
		case strings.EqualFold(option, "ID"):
			return commandSyntax{class: routing.DeduplicatedWrite, keyIndex: 1, requestIDIndex: index + 1}
		case strings.EqualFold(option, "IFEQ"):
			index++
		}
	}
	return commandSyntax{class: routing.PlainWrite, keyIndex: 1}
}
