package gateway

import (
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

type writeChannel = routing.WriteChannel[*request]

// writeLinkHost implements routing.WriteLinkHost for one router.
type writeLinkHost struct {
	backend *backend
	// local is the socket of the router's channel, if that leads to a leader of this machine.
	local *localSocket
}

func (h *writeLinkHost) OpenChannel(opened routing.LinkChannel[*request]) routing.ChannelSocket {
	channel := opened.(*writeChannel)
	if h.local = nil; h.backend.local.tablesByToken[channel.GetToken()] == nil {
		return h.backend.OpenChannel(channel)
	}
	h.local = &localSocket{backend: h.backend, channel: channel}
	return h.local
}

func (h *writeLinkHost) BeginWrite(channel *writeChannel, routed *routedRequest) (command []byte, user string) {
	r := routed.Payload
	if len(r.data) > readlink.MaxWriteSize || !r.isSequenceable || !r.queue.maySendOn(r, channel) || r.isForbidden() || r.awaitsCloseProbe() {
		return nil, ""
	}
	if h.local != nil && r.user != r.session.client.GetUser() { // The service takes the user from the connection.
		return nil, ""
	}
	if r.queue.beginChannelAttempt(r, channel); h.local == nil {
		return r.data, r.user
	}
	h.local.client = r.session.client
	return r.data, ""
}

// localSocket implements routing.ChannelSocket without a link.
type localSocket struct {
	backend *backend
	channel *writeChannel
	stream  writeStream
	// client has sent the next write.
	client server.Client
	frame  readlink.Reply
	reply  resp.Reply
}

func (s *localSocket) SendRequest(request readlink.Request) bool {
	return s.backend.writes.submitWrite(&request, s.client, &s.stream, s)
}

func (*localSocket) CloseLink() {}
func (*localSocket) Close()     {}

func (s *localSocket) answerWrite(tag readlink.Tag, status readlink.Status, reply []byte) {
	s.frame = readlink.Reply{Tag: tag, Status: status, Payload: reply}
	if routed, hasResult := s.channel.HandleReply(&s.frame, 0, &s.reply); hasResult {
		s.backend.FinishRead(s.channel, routed, &s.reply, reply)
	}
}
