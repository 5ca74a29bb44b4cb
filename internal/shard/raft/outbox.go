package raft

// outbox holds the messages to send, and the payloads of the frequent types, which therefore need no allocation.
type outbox struct {
	messages        []Message
	appends         payloadBuffer[Append]
	appendResponses payloadBuffer[AppendResponse]
	reports         payloadBuffer[CommitReport]
}

type payloadBuffer[Payload any] []Payload

// storePayload returns a copy of payload that is valid until the first call after takeMessages.
func (b *payloadBuffer[Payload]) storePayload(payload Payload) *Payload {
	*b = append(*b, payload)
	return &(*b)[len(*b)-1]
}

func (o *outbox) takeMessages() []Message {
	messages := o.messages
	*o = outbox{o.messages[:0], o.appends[:0], o.appendResponses[:0], o.reports[:0]}
	return messages
}

// dropSentEntries follows takeMessages. A sent message may refer to an array that the log has outgrown, which would keep all its entries alive.
func (o *outbox) dropSentEntries() {
	for i, sent := 0, o.messages[:cap(o.messages)]; i < len(sent); i++ {
		sent[i].Entries = nil
	}
}
