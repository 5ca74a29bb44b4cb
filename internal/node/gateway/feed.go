package gateway

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// announceUser precedes each request that the node may attribute to a user. A node would end the shared
// connection at an invalid name, such as that of another gateway, which only reads.
func (c *nodeConnection) announceUser(user string) {
	if user != c.user && security.CheckUserName(user) == nil {
		c.user = user
		c.SendCommand(server.UserCommand, user)
	}
}

var _ server.FeedForwarder = (*backend)(nil)

// ForwardFeedCommand implements server.FeedForwarder.
func (b *backend) ForwardFeedCommand(arguments [][]byte, handleReply func([]byte)) {
	tracker, table, shard := b.tracker, b.table, routing.AnyShard
	if len(arguments) > 1 {
		_, shard, _ = feedstream.ParseKey(arguments[1])
	}
	var words []string
	for _, argument := range arguments {
		words = append(words, string(argument))
	}
	fetchReply := func() []byte {
		if table == nil {
			return resp.AppendError(nil, "TRYAGAIN this server has not reached its cluster yet")
		}
		switch reply, err := tracker.ExecuteFeedCommand(context.Background(), table, shard, words...); {
		case err != nil:
			return resp.AppendError(nil, fmt.Sprintf("TRYAGAIN the feed is unavailable: %q", err))
		case reply.Kind == resp.KindArray:
			return append(resp.AppendArrayHeader(nil, reply.Count), reply.Bytes...)
		default:
			return resp.AppendError(nil, string(reply.Bytes))
		}
	}
	go func() {
		reply := fetchReply()
		b.loop.Post(func() { handleReply(reply) })
	}()
}
