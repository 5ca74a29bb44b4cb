package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// SharedReadParser finds the keys of the reads that a leader's memory may answer. The zero value is ready.
type SharedReadParser struct{ arguments [][]byte }

// ParseKeys returns nil unless command is valid for operation. The result is valid until the next call.
func (p *SharedReadParser) ParseKeys(operation readlink.Operation, command []byte) [][]byte {
	var parser resp.RequestParser
	if key, size := parser.ParseGet(command); size > 0 && operation == readlink.OperationGet {
		p.arguments = append(p.arguments[:0], key)
		return p.arguments
	}
	arguments, _, err := parser.ParseRequest(command, p.arguments)
	if err != nil || len(arguments) < 2 {
		return nil
	}
	switch p.arguments = arguments; operation {
	case readlink.OperationMGet, readlink.OperationExists:
		return arguments[1:]
	case readlink.OperationGet, readlink.OperationLength, readlink.OperationBalance:
		if len(arguments) == 2 {
			return arguments[1:]
		}
	default:
	}
	return nil
}

// AppendSharedReply appends, in RESP3, the reply that a node gives if the result of ParseKeys has values.
func AppendSharedReply(output []byte, operation readlink.Operation, values []kv.SharedValue) []byte {
	switch operation {
	case readlink.OperationExists:
		var foundCount int64
		for index := range values {
			if values[index].IsFound {
				foundCount++
			}
		}
		return resp.AppendInteger(output, foundCount)
	case readlink.OperationLength:
		return resp.AppendInteger(output, int64(len(values[0].GetValue())))
	case readlink.OperationBalance:
		balance, kind := values[0].GetBalance()
		return appendBalanceReply(output, resp.Version3, &balance, kind)
	case readlink.OperationMGet:
		output = resp.AppendArrayHeader(output, len(values))
	default:
	}
	for index := range values {
		output = appendValue(output, resp.Version3, values[index].GetValue(), values[index].IsFound)
	}
	return output
}
