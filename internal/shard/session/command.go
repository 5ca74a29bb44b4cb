package session

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Command describes how a read or a write is executed. Exactly one of AppendRead and AppendResult is set.
type Command struct {
	// AppendRead appends the reply to a read, or nothing after DeferForBuffer. It has no side
	// effects, because its reply may be discarded.
	AppendRead func(output []byte, state *kv.State, r *Request) []byte
	// ReadsOnlyValues is true if all arguments of a read are keys, and its reply depends only on their values.
	// Otherwise the read waits for every pending entry, because each one advances log time.
	ReadsOnlyValues bool
	// IsKeyless marks a read of the whole shard. Clients cannot follow a redirect without a key, so
	// a follower answers it, and a node that cannot answer refuses it.
	IsKeyless bool
	// ReadsRequestID marks a read whose two arguments are those of kv.State.GetOutcome.
	ReadsRequestID bool
	// IsWatch marks the read that begins a transaction with watches.
	IsWatch bool
	// IgnoresSlotTable marks a read whose key only routes it to the shard.
	IgnoresSlotTable bool
	// Cost is what a read takes of a connection's quota, apart from its bytes.
	Cost int
	// EstimateExtraCost, unless nil, bounds a Request.ExtraCost that can far exceed the size of the values.
	EstimateExtraCost func(state *kv.State, arguments [][]byte) int
	// AppendResult appends the reply to an applied write.
	AppendResult           func(output []byte, version resp.Version, result *kv.Result) []byte
	IsAllowedAtMemoryLimit bool
}

// estimateExtraCost returns 0 if c is nil.
func (c *Command) estimateExtraCost(state *kv.State, arguments [][]byte) int {
	if c == nil || c.EstimateExtraCost == nil {
		return 0
	}
	return c.EstimateExtraCost(state, arguments)
}
