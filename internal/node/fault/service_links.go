package fault

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// ServiceLinks applies the faults of a node to the messages that the machine service sends and receives for it.
type ServiceLinks struct {
	// Receive and Send pass a message to the arguments of NewServiceLinks, as the faults permit.
	Receive, Send     transport.FrameFunc
	inbound, outbound *linkFilter
}

// NewServiceLinks returns links without faults, which belong to loop.
func NewServiceLinks(loop *eventloop.Loop, seed uint64, receive, send transport.FrameFunc) *ServiceLinks {
	inbound, outbound := newLinkFilter(loop, faultapi.DirectionIn, seed), newLinkFilter(loop, faultapi.DirectionOut, ^seed)
	return &ServiceLinks{inbound.wrapDelivery(receive), outbound.wrapDelivery(send), inbound, outbound}
}

// SetSettings replaces the faults. LoopLag delays each sent message, as it does in the node.
func (l *ServiceLinks) SetSettings(settings faultapi.Settings) {
	rules := append(slices.Clip(settings.Links), faultapi.LinkRule{Direction: faultapi.DirectionOut, Delay: settings.LoopLag})
	l.inbound.rules, l.outbound.rules = rules, rules
}
