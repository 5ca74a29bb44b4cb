package gateway

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// simulatedReport grants a lease at once.
var simulatedReport = string(clientlease.AppendReport(nil, clientlease.Report{Term: 1, NextRound: 1, ConfirmedRound: 1, Duration: time.Minute}))

// simulatedLink gives only what a gateway promises: it executes the reads that it answers in order, and may decline any.
type simulatedLink struct {
	*backend
	shard    *simulatedShard
	channel  routing.LinkChannel[*request]
	requests []readlink.Request
	replies  []readlink.Reply
}

func (l *simulatedLink) OpenChannel(channel routing.LinkChannel[*request]) routing.ChannelSocket {
	l.channel = channel
	return l
}

func (*simulatedLink) EncodeRead(r *request) (readlink.Operation, []byte) {
	return readlink.OperationGet, slices.Clone(r.data)
}

func (l *simulatedLink) SendRequest(request readlink.Request) bool {
	l.requests = append(l.requests, request)
	return true
}

func (*simulatedLink) CloseLink() {}
func (l *simulatedLink) Close()   { l.channel, l.requests, l.replies = nil, nil, nil }

// stepLink executes a request, delivers a reply or, if hasFaults, fails.
func (l *simulatedLink) stepLink(hasFaults bool) {
	switch channel, random := l.channel, l.shard.random; {
	case channel != nil && hasFaults && random.IntN(1000) == 0:
		channel.HandleClose()
	case len(l.requests) > 0 && random.IntN(2) == 0:
		next := l.requests[0]
		frame := readlink.Reply{Tag: next.Tag, Payload: []byte(simulatedReport)}
		if hasFaults && random.IntN(10) == 0 {
			frame.Status = readlink.StatusDeclined + readlink.Status(random.IntN(4)/3)
		} else if next.Operation != readlink.OperationProbe {
			frame.Payload = []byte(l.shard.executeRead(string(next.Command)) + "\r\n")
		}
		l.requests, l.replies = l.requests[1:], append(l.replies, frame)
	case len(l.replies) > 0:
		frame, reply := l.replies[0], new(resp.Reply)
		l.replies = l.replies[1:]
		if routed, hasResult := channel.HandleReply(&frame, l.shard.now, reply); hasResult {
			l.FinishRead(channel, routed, reply, frame.Payload)
		}
	}
}
