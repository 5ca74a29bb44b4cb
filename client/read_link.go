package client

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// linkSet holds one read link to each gateway. The zero value is empty.
type linkSet struct {
	mutex  sync.Mutex
	links  map[string]*readLink
	meters routing.LinkMeters
}

// readLink carries the reads of all shards that one machine leads. Its mutex is taken after that of a shard.
type readLink struct {
	client *Client
	relay  string
	cancel context.CancelFunc
	// checkClock is the result of leaseClock.newStopCheck.
	checkClock func() time.Duration

	mutex      sync.Mutex // guards the following fields
	canWrite   sync.Cond
	batch      []byte // the next write
	channels   map[uint32]*linkChannel
	lastNumber uint32
	isClosed   bool
}

// linkChannel implements routing.ChannelSocket.
type linkChannel struct {
	link   *readLink
	shard  *shard
	route  routing.LinkChannel[*request]
	number uint32
}

// EncodeRead implements routing.LinkHost.
func (*shard) EncodeRead(r *request) (readlink.Operation, []byte) { return r.operation, r.data }

// GetLinkMeters implements routing.LinkHost.
func (s *shard) GetLinkMeters() *routing.LinkMeters { return &s.client.links.meters }

// BeginWrite implements routing.WriteLinkHost.
func (*shard) BeginWrite(_ *routing.WriteChannel[*request], routed *routedRequest) (command []byte, user string) {
	r := routed.Payload
	if !r.isSequenceable || len(r.data) > readlink.MaxWriteSize {
		return nil, ""
	}
	r.mayBeExecuted = true
	return r.data, ""
}

// OpenChannel implements routing.LinkHost.
func (s *shard) OpenChannel(route routing.LinkChannel[*request]) routing.ChannelSocket {
	set, address := &s.client.links, route.GetAddress()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.links == nil {
		set.links = map[string]*readLink{}
	}
	l := set.links[address]
	if l == nil {
		ctx, cancel := context.WithCancel(s.client.ctx)
		l = &readLink{client: s.client, relay: s.client.paths.Table.GetRelay(address), cancel: cancel, checkClock: s.client.clock.newStopCheck(), channels: map[uint32]*linkChannel{}}
		l.canWrite.L, set.links[address] = &l.mutex, l
		s.client.goroutines.Go(func() { l.runLink(ctx, address) })
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNumber++
	l.channels[l.lastNumber] = &linkChannel{link: l, shard: s, route: route, number: l.lastNumber}
	return l.channels[l.lastNumber]
}

// runLink ignores the cause of a failure, because the reads then go to the nodes.
func (l *readLink) runLink(ctx context.Context, address string) {
	defer l.closeChannels(address)
	defer l.cancel()
	handshake := respconn.Conn{Address: address, Dial: l.client.newDialer(l.relay, func(error) {})}
	if reply, err := handshake.Execute(ctx, readlink.ListUpgradeArguments()...); err != nil || reply.Kind != resp.KindSimpleString || !handshake.IsOpen() {
		handshake.Close()
		return
	}
	socket := handshake.DetachSocket()
	context.AfterFunc(ctx, func() { socket.Close() })
	l.client.goroutines.Go(func() { l.writeFrames(socket) })
	l.readFrames(socket)
}

func (l *readLink) closeChannels(address string) {
	set := &l.client.links
	set.mutex.Lock()
	delete(set.links, address)
	set.mutex.Unlock()
	l.mutex.Lock()
	channels := l.channels
	l.channels, l.isClosed = nil, true
	l.canWrite.Signal()
	l.mutex.Unlock()
	for _, channel := range channels {
		channel.shard.runLocked(channel.route.HandleClose)
	}
}

func (l *readLink) writeFrames(socket net.Conn) {
	defer l.cancel()
	for batch := l.waitForBatch(nil); len(batch) > 0; batch = l.waitForBatch(batch[:0]) {
		if _, err := socket.Write(batch); err != nil {
			return
		}
	}
}

// waitForBatch is that of a connection. Its result is empty only if the link is closed.
func (l *readLink) waitForBatch(emptyBuffer []byte) (batch []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.batch) == 0 && !l.isClosed {
		l.canWrite.Wait()
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
	}
	batch, l.batch = l.batch, emptyBuffer
	return batch
}

func (l *readLink) readFrames(socket net.Conn) {
	var frame readlink.Reply
	for input := make([]byte, 0, maxBatchSize); ; {
		input = slices.Grow(input, maxBatchSize/2)
		readSize, err := socket.Read(input[len(input):cap(input)])
		rest, arrivalTime := input[:len(input)+readSize], l.checkClock()
		for size := 1; size > 0 && err == nil; rest = rest[size:] {
			if size, err = readlink.ParseReply(rest, &frame); size > 0 {
				l.handleFrame(&frame, arrivalTime)
			}
		}
		if input = append(input[:0], rest...); err != nil {
			return
		}
	}
}

func (l *readLink) handleFrame(frame *readlink.Reply, arrivalTime time.Duration) {
	l.mutex.Lock()
	channel := l.channels[frame.Channel]
	l.mutex.Unlock()
	if channel == nil {
		return
	}
	var reply Reply
	channel.shard.mutex.Lock()
	routed, hasResult := channel.route.HandleReply(frame, arrivalTime, &reply)
	isAwaited := hasResult && channel.shard.releaseRequest(routed.Payload)
	channel.shard.unlockAndDeliver()
	if !isAwaited {
		return
	}
	if _, isCall := routed.Payload.handler.(*call); isCall {
		reply.Bytes = bytes.Clone(reply.Bytes)
	}
	result := newCompletion(routed, &reply)
	result.deliverResult()
}

func (c *linkChannel) SendRequest(request readlink.Request) bool {
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || !request.FitsBehind(len(l.batch)) {
		return false
	}
	request.Channel = c.number
	l.batch = readlink.AppendRequest(l.batch, &request)
	l.canWrite.Signal()
	return true
}

func (c *linkChannel) CloseLink() { c.link.cancel() }

func (c *linkChannel) Close() {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	delete(c.link.channels, c.number)
}
