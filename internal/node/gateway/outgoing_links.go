package gateway

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// OpenChannel implements routing.LinkHost.
func (b *backend) OpenChannel(channel routing.LinkChannel[*request]) routing.ChannelSocket {
	return b.links.OpenChannel(channel)
}

// GetLinkMeters implements routing.LinkHost.
func (b *backend) GetLinkMeters() *routing.LinkMeters { return b.links.GetLinkMeters() }

// EncodeRead implements routing.LinkHost.
func (*backend) EncodeRead(r *request) (readlink.Operation, []byte) { return r.operation, r.data }

// ReadClock implements looplink.Host, which calls it before each batch of replies.
func (b *backend) ReadClock() time.Duration {
	b.detectClockStop()
	return b.readClock()
}

// FinishRead implements looplink.Host.
func (b *backend) FinishRead(channel routing.LinkChannel[*request], routed routedRequest, _ *resp.Reply, encoding []byte) {
	if !routed.Class.IsWrite() {
		b.counters.sharedReads++
	}
	routed.Payload.handleReply(channel, encoding)
}
