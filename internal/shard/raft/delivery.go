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

type deliveryLimiter struct {
	*localNode
	host interface{ sendMessage(message Message) }

	// inFlight holds the messages of entries that may be in flight, and sentCount numbers them.
	inFlight  map[NodeID]entryDelivery
	sentCount uint64
}

// admitDelivery reports whether entries may be sent to peer, which has reported the entry at reached.
// Otherwise it repeats the ping, which may have been lost.
func (l *deliveryLimiter) admitDelivery(peer NodeID, reached Position) bool {
	delivery, found := l.inFlight[peer]
	if !found || !reached.IsBefore(delivery.last) || l.now.Raw.Sub(delivery.sendTime) >= l.scaleTimeout(1) {
		return true
	}
	l.host.sendMessage(Message{Type: MessagePing, To: peer, Ping: &Ping{Nonce: delivery.nonce}})
	return false
}

// sendDelivery sends message, and a ping if it has entries.
func (l *deliveryLimiter) sendDelivery(message Message) {
	if l.host.sendMessage(message); len(message.Entries) == 0 {
		return
	}
	l.sentCount++
	nonce := uint64(checkKindDelivery)<<checkKindShift | l.sentCount
	l.inFlight[message.To] = entryDelivery{logSuffix{entries: message.Entries}.getLastPosition(), l.now.Raw, nonce}
	l.host.sendMessage(Message{Type: MessagePing, To: message.To, Ping: &Ping{Nonce: nonce}})
}

func (l *deliveryLimiter) handleDeliveryPing(message *Message) {
	if message.Type == MessagePing {
		l.host.sendMessage(Message{Type: MessagePingResponse, To: message.From, Ping: &Ping{Nonce: message.Ping.Nonce}})
	} else if l.inFlight[message.From].nonce == message.Ping.Nonce {
		l.forgetDelivery(message.From)
	}
}

func (l *deliveryLimiter) forgetDelivery(peer NodeID) { delete(l.inFlight, peer) }
