package resp

// After CLIENT DEFER ON, a server may answer a request out of order, so that it does not delay those
// behind it. "?<tag>" takes the position of the reply. Later, "@<tag>" directly precedes the reply itself.
// A deferred request may execute after later requests of its connection.

// Tag identifies a deferred reply of a connection. Each placeholder has a higher tag than the one before it.
type Tag int64

// The Integer of these kinds is a Tag.
const (
	KindPlaceholder    Kind = '?'
	KindDeferredHeader Kind = '@'
)

// ListDeferArguments returns the command with which a client accepts deferred replies. A server
// without them answers with an error, and keeps its replies in order.
func ListDeferArguments() []string { return []string{"CLIENT", "DEFER", "ON"} }

// AppendPlaceholder appends the substitute for a reply that follows later.
func AppendPlaceholder(buffer []byte, tag Tag) []byte {
	return appendHeader(buffer, byte(KindPlaceholder), int64(tag))
}

// AppendDeferredHeader starts the reply for which a placeholder was sent. The caller appends that reply.
func AppendDeferredHeader(buffer []byte, tag Tag) []byte {
	return appendHeader(buffer, byte(KindDeferredHeader), int64(tag))
}

// IsDeferralMarker reports whether r is a placeholder or a deferred header, and thus not the result of a request.
func (r *Reply) IsDeferralMarker() bool {
	return r.Kind == KindPlaceholder || r.Kind == KindDeferredHeader
}
