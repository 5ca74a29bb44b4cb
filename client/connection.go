package client

import (
	"context"
	"net"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// connection implements routing.Socket for a connection to a node. The shard's mutex guards it.
type connection struct {
	socket
	shard     *shard
	route     *routing.Connection[*request]
	isFilling bool // the writer is taking requests from the router
}

// OpenSocket requires the mutex.
func (s *shard) OpenSocket(route *routing.Connection[*request]) routing.Socket[*request] {
	c := &connection{shard: s, route: route}
	ctx := c.initialize(&s.mutex)
	s.client.goroutines.Go(func() {
		stream, err := c.dialVerified(ctx)
		if err == nil {
			s.runLocked(route.HandleOpen)
			err = c.runStream(ctx, s.client, stream, c)
		}
		s.runLocked(func() { route.HandleClose(err) })
	})
	return c
}

// dialVerified reports the end of the dial as progress.
func (c *connection) dialVerified(ctx context.Context) (net.Conn, error) {
	client := c.shard.client
	verified := respconn.Conn{Address: c.route.GetAddress(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		defer c.shard.runLocked(c.route.HandleProgress)
		return client.options.DialConnection(ctx, address)
	}}
	err := client.connectVerified(ctx, &verified, c.shard.index)
	return verified.DetachSocket(), err
}

func (c *connection) fillBatch() {
	c.isFilling = true
	c.route.ResumeSending()
	c.isFilling = false
}

func (c *connection) handleReplies(replies []Reply, completions []completion, isOpen bool) []completion {
	return c.shard.matchReplies(c.route, replies, completions, isOpen)
}

// matchReplies implements socketOwner.handleReplies for the replies to one connection of the shard.
func (s *shard) matchReplies(route *routing.Connection[*request], replies []Reply, completions []completion, isOpen bool) []completion {
	s.mutex.Lock()
	defer s.unlockAndDeliver()
	for index := range replies {
		reply := &replies[index]
		routed, hasResult := route.HandleReply(reply)
		if !hasResult || !s.releaseRequest(routed.Payload) {
			continue
		}
		result := completion{request: routed.Payload, reply: *reply}
		if reply.Kind == resp.KindError {
			cause := &ServerError{Message: string(reply.Bytes)}
			result.request.mayBeExecuted = routed.IsUncertain && !cause.coversEveryAttempt()
			result.reply, result.err = Reply{}, result.request.describeFailure(cause)
		}
		completions = append(completions, result)
	}
	if isOpen {
		route.HandleProgress()
	}
	return completions
}

// CanSend leaves the requests to the writer, so that callers on other CPUs do not touch the batch.
func (c *connection) CanSend() bool {
	if !c.isFilling {
		c.canWrite.Signal()
	}
	return c.isFilling && len(c.batch) < maxBatchSize
}
