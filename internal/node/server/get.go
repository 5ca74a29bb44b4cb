package server

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

const (
	getBatchSize     = 16
	minPrefetchCount = 4
)

// getBatch holds consecutive GET requests whose cache misses are overlapped.
type getBatch struct {
	keys  [getBatchSize][]byte
	sizes [getBatchSize]int
}

func (b *getBatch) parseRequests(parser *resp.RequestParser, input []byte) (requestCount int) {
	for ; requestCount < getBatchSize; requestCount++ {
		key, size := parser.ParseGet(input)
		if size == 0 {
			break
		}
		b.keys[requestCount], b.sizes[requestCount] = key, size
		input = input[size:]
	}
	return requestCount
}

// serveGets is the fast path. It answers the GET requests at the start of input under one lease check, and
// returns their size. If the check fails, it leaves the output as it was and returns 0.
func (c *connection) serveGets(input []byte) (consumed int) {
	output, consumed, readCount := c.appendGetReplies(input)
	if readCount == 0 || !c.node.server.sessions.CheckLease(readCount) {
		return 0
	}
	c.SpendQuota(len(output) - len(c.socket.Output))
	c.socket.Output = output
	c.node.countDataRequest(false)
	c.node.server.traffic.immediateReadCount += readCount
	return consumed
}

// appendGetReplies returns the connection's output extended by the replies, without storing it.
func (c *connection) appendGetReplies(input []byte) (output []byte, consumed, readCount int) {
	s, batch := c.node.server, &c.node.server.getBatch
	state, hasPendingEntries := s.replica.GetState(), s.replica.HasPendingEntries()
	output = c.socket.Output
	maxOutputSize := len(output) + min(s.getUnreadReplyLimit()-c.socket.CountUnsent(), c.GetQuota())
	for requestCount := getBatchSize; requestCount == getBatchSize; {
		requestCount = batch.parseRequests(&c.parser, input[consumed:])
		if requestCount >= minPrefetchCount {
			state.PrefetchKeys(batch.keys[:requestCount])
		}
		for index, key := range batch.keys[:requestCount] {
			if c.rules != nil && !commandsByName["get"].permission.allowsKey(c.rules, key) {
				return output, consumed, readCount
			}
			value, keyType := state.GetTypedValue(key)
			if keyType == kv.TypeHash || len(output) >= maxOutputSize || !s.servesKey(state, key) || hasPendingEntries && s.replica.IsKeyPending(key) || c.DeferBulkRead(len(value)) {
				return output, consumed, readCount
			}
			output = appendValue(output, c.version, value, keyType == kv.TypeString)
			s.traffic.recorder.RecordKey(traffic.Read, key)
			consumed += batch.sizes[index]
			readCount++
		}
	}
	return output, consumed, readCount
}

func (s *NodeServer) servesKey(state *kv.State, key []byte) bool {
	if len(key) > kv.MaxKeySize {
		return false
	}
	number := slot.ComputeSlot(key)
	return s.slots.Contains(number) && (!state.HasSlotTable() || s.replica.ServesSlot(number))
}

func appendValue(output []byte, version resp.Version, value []byte, found bool) []byte {
	if !found {
		return resp.AppendNull(output, version)
	}
	return resp.AppendBulk(output, value)
}
