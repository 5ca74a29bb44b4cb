package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// simulatedWriteLink gives only what a service promises: a channel executes its writes in order and before their deadline,
// also after the sender has closed it, and none after a declined or dropped one. Replies come in any order.
type simulatedWriteLink struct {
	writeLinkHost
	shard   *simulatedShard
	streams []*simulatedStream
	// deadline is that of the next write. The simulated nodes state no clock, so the frames have none.
	deadline    time.Duration
	resultCount int
}

type simulatedStream struct {
	link      *simulatedWriteLink
	channel   routing.LinkChannel[*request]
	writes    []simulatedWrite
	replies   []readlink.Reply
	hasFailed bool
}

type simulatedWrite struct {
	tag      readlink.Tag
	command  string
	deadline time.Duration
}

func (l *simulatedWriteLink) OpenChannel(channel routing.LinkChannel[*request]) routing.ChannelSocket {
	return &simulatedStream{link: l, channel: channel}
}

func (l *simulatedWriteLink) BeginWrite(channel *writeChannel, routed *routedRequest) (command []byte, user string) {
	routed.Payload.isSequenceable, l.deadline = true, routed.StartTime+l.backend.options.RetryTimeout
	return l.writeLinkHost.BeginWrite(channel, routed)
}

func (s *simulatedStream) SendRequest(request readlink.Request) bool {
	write, _ := readlink.ParseWrite(request.Command)
	if s.writes = append(s.writes, simulatedWrite{request.Tag, string(write.Command), s.link.deadline}); !slices.Contains(s.link.streams, s) {
		s.link.streams = append(s.link.streams, s)
	}
	return true
}

func (*simulatedStream) CloseLink() {}
func (*simulatedStream) Close()     {}

// stepLink executes a write, delivers a reply or, if hasFaults, fails.
func (l *simulatedWriteLink) stepLink(hasFaults bool) {
	if l.streams = slices.DeleteFunc(l.streams, func(s *simulatedStream) bool { return len(s.writes)+len(s.replies) == 0 }); len(l.streams) == 0 {
		return
	}
	random := l.shard.random
	switch s := l.streams[random.IntN(len(l.streams))]; {
	case hasFaults && random.IntN(200) == 0:
		s.channel.HandleClose()
	case len(s.writes) > 0 && random.IntN(2) == 0:
		s.replies, s.writes = append(s.replies, s.executeWrite(s.writes[0], hasFaults)), s.writes[1:]
	case len(s.replies) > 0:
		index := random.IntN(len(s.replies))
		frame, reply := s.replies[index], new(resp.Reply)
		s.replies = slices.Delete(s.replies, index, index+1)
		if routed, hasResult := s.channel.HandleReply(&frame, l.shard.now, reply); hasResult {
			l.resultCount++
			l.backend.FinishRead(s.channel, routed, reply, frame.Payload)
		}
	}
}

func (s *simulatedStream) executeWrite(write simulatedWrite, hasFaults bool) readlink.Reply {
	shard := s.link.shard
	index, err := strconv.Atoi(write.command)
	if err != nil {
		return readlink.Reply{Tag: write.tag}
	}
	isFailing := func() bool { return hasFaults && shard.random.IntN(60) == 0 }
	if s.hasFailed = s.hasFailed || shard.now >= write.deadline || isFailing(); s.hasFailed {
		return readlink.Reply{Tag: write.tag, Status: readlink.StatusDeclined + 2*readlink.Status(shard.random.IntN(2))}
	}
	op := shard.operations[index]
	if shard.lastStep++; len(op.executionSteps) == 0 {
		op.executionSteps = append(op.executionSteps, shard.lastStep)
	}
	if isFailing() {
		return readlink.Reply{Tag: write.tag, Status: readlink.StatusUncertain}
	}
	return readlink.Reply{Tag: write.tag, Payload: fmt.Appendf(nil, "+%d %d\r\n", index, op.executionSteps[0])}
}
