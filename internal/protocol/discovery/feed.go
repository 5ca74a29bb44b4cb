package discovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	feedAttemptTimeout   = 2 * time.Second
	feedRetryInterval    = 100 * time.Millisecond
	maxFeedConnectionAge = 5 * time.Second
	// maxFeedRedirectCount reaches a follower of the shard, and then its leader.
	maxFeedRedirectCount = 2
)

// feedConnection carries one request at a time. Its user holds the token of semaphore.
type feedConnection struct {
	respconn.Conn
	semaphore  chan struct{}
	closeTimer *time.Timer
	// attemptCount is also read without the token.
	attemptCount atomic.Uint64
	lastResult   feedResult
}

// feedResult also answers the equal requests that were waiting before its attempt began.
type feedResult struct {
	attemptNumber uint64
	arguments     []string
	reply         resp.Reply
}

func cloneReply(reply resp.Reply) resp.Reply {
	reply.Bytes = bytes.Clone(reply.Bytes)
	return reply
}

// ExecuteFeedCommand sends a read that no slot routes: FEEDS, with routing.AnyShard, or the FEEDREAD of a shard. It begins at a
// node of table, follows redirects, and retries for Options.RetryTimeout. The caller owns the reply, which may be an error.
func (t *Tracker) ExecuteFeedCommand(ctx context.Context, table *routing.Table, shard int, arguments ...string) (resp.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, t.options.RetryTimeout)
	defer cancel()
	stored, _ := t.feedConnections.LoadOrStore(shard, &feedConnection{Conn: respconn.Conn{Dial: t.options.DialConnection}, semaphore: make(chan struct{}, 1)})
	connection := stored.(*feedConnection)
	earlierAttemptCount := connection.attemptCount.Load()
	select {
	case connection.semaphore <- struct{}{}:
		defer connection.releaseConnection()
	case <-ctx.Done():
		return resp.Reply{}, ctx.Err()
	}
	if last := connection.lastResult; last.attemptNumber > earlierAttemptCount && slices.Equal(last.arguments, arguments) {
		return cloneReply(last.reply), nil
	}
	// A node that confirms its list of shards occupies admin connections of the configuration group, so all clients prefer the same few nodes.
	for entryShard := table.Shards[0]; ; entryShard = pickRandom(table.Shards) {
		if !connection.IsOpen() {
			connection.Address = pickRandom(entryShard.Addresses)
		}
		attemptNumber := connection.attemptCount.Add(1)
		reply, err := t.attemptFeedCommand(ctx, &connection.Conn, arguments)
		if err != nil || reply.Kind == resp.KindError {
			connection.Close()
		}
		if err == nil {
			connection.lastResult = feedResult{attemptNumber, slices.Clone(arguments), reply}
			return cloneReply(reply), nil
		}
		if !clock.SleepUntilDone(ctx, feedRetryInterval) {
			return resp.Reply{}, errors.Join(err, ctx.Err())
		}
	}
}

// releaseConnection also limits the age of the connection, because its node may be cut off with an outdated list of shards.
func (c *feedConnection) releaseConnection() {
	if c.closeTimer == nil {
		c.closeTimer = time.AfterFunc(maxFeedConnectionAge, func() {
			c.semaphore <- struct{}{}
			c.Close()
			c.closeTimer, c.lastResult = nil, feedResult{}
			<-c.semaphore
		})
	}
	<-c.semaphore
}

func (t *Tracker) attemptFeedCommand(ctx context.Context, connection *respconn.Conn, arguments []string) (reply resp.Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, feedAttemptTimeout)
	defer cancel()
	for range 1 + maxFeedRedirectCount {
		if !connection.IsOpen() {
			if _, err := t.ConnectVerified(ctx, connection, routing.AnyShard); err != nil {
				return reply, err
			}
		}
		reply, err = connection.Execute(ctx, arguments...)
		if reply.Bytes = bytes.Clone(reply.Bytes); err != nil || reply.Kind != resp.KindError {
			return reply, err
		}
		code, rest, _ := bytes.Cut(reply.Bytes, []byte(" "))
		switch string(code) {
		case "ASK", "MOVED":
			connection.Close()
			connection.Address, _ = routing.ParseMoved(append([]byte("MOVED "), rest...), connection.Address)
		case "TRYAGAIN", "CLUSTERDOWN", "LOADING":
			return reply, fmt.Errorf("%s replied %s", connection.Address, reply.Bytes)
		default:
			return reply, nil
		}
	}
	return reply, fmt.Errorf("more than %d redirects, the last to %s", maxFeedRedirectCount, connection.Address)
}
