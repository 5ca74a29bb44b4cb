package routing

import "time"

// Class decides on which connections a request travels and whether it may be resent.
type Class uint8

const (
	// Read is a request that changes nothing, and that any replica may answer.
	Read Class = iota
	// Scan is a read that stays with the leader, because another node would restart its cursor.
	Scan
	// DeduplicatedWrite is a write with a request ID, which the cluster applies once.
	DeduplicatedWrite
	// PlainWrite includes SET and DEL: a second execution could undo another client's write.
	PlainWrite
)

// IsWrite reports whether a request of the class may change a value.
func (c Class) IsWrite() bool { return c == DeduplicatedWrite || c == PlainWrite }

// Request is one command across all its attempts. P is the host's description of the command.
type Request[P any] struct {
	Payload P
	// StartTime is the reading of Host.ReadClock from which PipelineOptions.RetryTimeout runs.
	StartTime time.Duration
	// Timeout, unless 0, is the time from StartTime for which the result of a write is awaited.
	Timeout time.Duration
	// Sender, unless 0, identifies one of the host's clients. The waiting requests of different senders take turns.
	Sender uint32
	Class  Class
	// IsUncertain means that an earlier attempt of this write may have taken effect.
	IsUncertain bool
	// Slot is that of the keys, or WholeShard.
	Slot    uint16
	hedgeID hedgeID
	// acceptsLease is true if this attempt on a connection may be a lease read.
	acceptsLease bool
	// leaseWindow is the window that the connection had stated when it sent this attempt, or 0.
	leaseWindow time.Duration
}

// Host performs the I/O of a Router and receives its failed requests. It serializes all calls of the
// router, of its connections and of its timers' functions. No method of Host or Socket may call the router.
type Host[P any] interface {
	// ReadClock returns a monotonic time.
	ReadClock() time.Duration
	// NewTimer returns a stopped timer.
	NewTimer(expire func()) Timer
	// OpenSocket starts to connect to connection.GetAddress(). The host later calls HandleOpen once the
	// socket is ready for requests, and HandleClose if it fails.
	OpenSocket(connection *Connection[P]) Socket[P]
	// IsCancelled reports whether the result of a request is no longer awaited.
	IsCancelled(payload *P) bool
	// FailRequest ends a request without a reply.
	FailRequest(request Request[P], cause error)
	// RecordRetry reports that request is queued for another attempt, or that a copy of it is.
	RecordRetry(request Request[P])
	// RecordLeaderChange reports that the leader was lost or found. cause is nil unless a connection failed.
	RecordLeaderChange(cause error)
}

// Timer calls its function once after the delay of the last Reset.
type Timer interface{ Reset(delay time.Duration) }

// Socket is the sending side of a Connection. No method blocks.
type Socket[P any] interface {
	// SendRequest buffers one attempt of request. It may update the payload.
	SendRequest(request *Request[P])
	// SendCommand buffers a command of the router itself.
	SendCommand(arguments ...string)
	// CanSend reports whether SendRequest may be called now. If not, the host calls
	// Connection.ResumeSending once it may.
	CanSend() bool
	// Close also cancels a dial.
	Close()
}

// OrderingHost is a Host whose IsCancelled is also true for a request that would overtake an unsent one.
type OrderingHost[P any] interface {
	// IsCancelledInQueue replaces IsCancelled for a request that need not be the next of its queue, and so ignores the order.
	IsCancelledInQueue(payload *P) bool
}
