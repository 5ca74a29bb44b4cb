package server

import (
	"bytes"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// uncertainWritePrefix begins the error of a write that may have executed. Other errors with that code stand for a refusal.
const uncertainWritePrefix = "-UNCERTAIN the write may"

// spreadUncertainError takes the reply to EXEC at output[start:]. In Redis, a single error means that nothing has executed, so
// some libraries of RESP2 return it as they return an aborted WATCH, which programs repeat. They get the error for each command.
func spreadUncertainError(output []byte, start int, version resp.Version, commandCount int) []byte {
	if version != resp.Version2 || !bytes.HasPrefix(output[start:], []byte(uncertainWritePrefix)) {
		return output
	}
	elements := bytes.Repeat(output[start:], commandCount)
	return append(resp.AppendArrayHeader(output[:start], commandCount), elements...)
}
