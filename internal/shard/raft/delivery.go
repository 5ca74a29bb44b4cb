package raft

import "github.com/bellhaven-pay/leasekv/internal/sys/clock"

// Probes and queries repeat whether or not they were answered, so entries in each answer would fill a slow link, and
// delay votes without limit. A peer therefore has at most one such message in flight. A ping follows that message
// on the connection, and its echo shows that the message has arrived or was lost.

// entryDelivery is the last message with entries, other than an append, that was sent to a peer.
type entryDelivery struct {
	last     Position
	sendTime clock.Instant
	nonce    uint64
}

// admitDelivery reports whether entries may be sent to peer, which has reported the entry at reached.
// Otherwise it repeats the ping, which may have been lost.
func (c *Core) admitDelivery(peer NodeID, reached Position) bool {
	delivery, found := c.contact.deliveries[peer]
	if !found || !reached.IsBefore(delivery.last) || c.now.Raw.Sub(delivery.sendTime) >= c.scaleTimeout(1) {
		return true
	}
	c.sendMessage(Message{Type: MessagePing, To: peer, Ping: &Ping{Nonce: delivery.nonce}})
	return false
}

// sendDelivery sends message, and a ping if it has entries.
func (c *Core) sendDelivery(message Message) {
	if c.sendMessage(message); len(message.Entries) == 0 {
		return
	}
	state := &c.contact
	if state.deliveries == nil {
		state.deliveries = map[NodeID]entryDelivery{}
	}
	state.deliveryCount++
	nonce := uint64(checkKindDelivery)<<checkKindShift | state.deliveryCount
	state.deliveries[message.To] = entryDelivery{logSuffix{entries: message.Entries}.getLastPosition(), c.now.Raw, nonce}
	c.sendMessage(Message{Type: MessagePing, To: message.To, Ping: &Ping{Nonce: nonce}})
}

func (c *Core) handleDeliveryPing(message *Message) {
	if message.Type == MessagePing {
		c.sendMessage(Message{Type: MessagePingResponse, To: message.From, Ping: &Ping{Nonce: message.Ping.Nonce}})
	} else if c.contact.deliveries[message.From].nonce == message.Ping.Nonce {
		delete(c.contact.deliveries, message.From)
	}
}
