package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Backend executes the reads and writes that a Server has parsed, validated and authorized. That of a node
// runs them on its replica, and that of a gateway forwards them to the nodes.
type Backend interface {
	// OpenSession returns the session of a new connection, which appends its replies to socket.Output.
	OpenSession(client Client, socket *eventloop.Conn) Session
	// CountThrottled returns the number of sessions that wait for AdmitThrottledWrites.
	CountThrottled() int
	// AdmitThrottledWrites runs in Server.Process, before any Session.RunQueue.
	AdmitThrottledWrites()
	// IsMaster reports whether HELLO and INFO state the role master.
	IsMaster() bool
	// ListInfoSections returns the fields of INFO that the server does not know itself.
	ListInfoSections() []InfoSection
	// ListSettings does the same for CONFIG GET.
	ListSettings() []InfoField
}

// Client is what a Session needs of its connection.
type Client interface {
	// IsOutputFull reports whether no request may start until the client has read more.
	IsOutputFull() bool
	// GetUnsentLimit returns the size of the unsent replies that the connection may have now.
	GetUnsentLimit() int
	// GetUser returns the name of the authenticated user, or "" if the server is not secured.
	GetUser() string
	// GetInputOffset, MeasureWaitingInput and AwaitsAcknowledgement are those of eventloop.Conn.
	GetInputOffset() int64
	MeasureWaitingInput() (endOffset int64)
	AwaitsAcknowledgement() bool
	// IsInputStopped reports whether the input is paused or has ended.
	IsInputStopped() bool
	// AreConnectionsScarce reports whether half of the connection limit is in use.
	AreConnectionsScarce() bool
	// CloseOrphan closes the session and the connection, whose client has closed.
	CloseOrphan()
	// FinishCallback ends an event outside the server, which may have added output. Unless the session
	// is empty, the next Server.Process calls Session.RunQueue. It may close the session.
	FinishCallback()
}

// Session holds the unanswered requests of one connection, and answers them in the order of their arrival.
type Session interface {
	// QueueRequest adds a read or write. After an error, it has added nothing.
	QueueRequest(request *DataRequest) error
	// AddReply answers a request that needs no data, after the requests before it.
	AddReply(reply []byte)
	// RunQueue starts and answers the requests that need not wait any longer.
	RunQueue()
	// SetLeaseReads sets whether a lease may cover the reads that are queued from now on.
	SetLeaseReads(isAccepted bool)
	ResetLeaseReads()
	// RestartTimeout follows a wait that the client has caused.
	RestartTimeout()

	IsEmpty() bool
	// IsFull reports whether the caller must stop adding requests.
	IsFull() bool
	HasWritesInFlight() bool
	CountRequests() int
	// CountBehindNextWrite returns the number of requests behind the first write that has not started.
	CountBehindNextWrite() int
	// GetQueuedSize returns the size of the unanswered requests and of their waiting replies.
	GetQueuedSize() int

	// Close abandons the queue. Writes in flight may still take effect.
	Close()
	IsClosed() bool
}

// GatewaySession is the Session of a gateway, whose requests can wait for long.
type GatewaySession interface {
	Session
	// WatchInput follows a pause or the end of the connection's input.
	WatchInput()
	// SetTimeout sets that of the requests that are queued from now on. 0 removes it.
	SetTimeout(timeout time.Duration)
	// ExportState and ImportState continue an empty session on another event loop, or in another process.
	ExportState() SessionState
	ImportState(state SessionState)
}

// SessionState is what a GatewaySession knows of its client.
type SessionState struct {
	// InputAge is the time for which the oldest unparsed input may have waited.
	InputAge time.Duration
	// Timeout is that of the last SetTimeout.
	Timeout time.Duration
	// IsOrphaned is true if the client has closed while a request waited.
	IsOrphaned bool
	// RefusedSlots lists, in two bytes each, the slots for which the writes in the unparsed input follow a refused one.
	RefusedSlots string
}

// DataRequest is a valid read or write. It and its slices are valid only during Session.QueueRequest.
type DataRequest struct {
	// Arguments begins with the command name.
	Arguments [][]byte
	// Keys is empty for a read of the whole keyspace.
	Keys [][]byte
	// Slot is that of all Keys, or NoSlot if there are none, or if a gateway's read has keys of several slots.
	Slot    int
	Version resp.Version
	// FilterReply, unless nil, appends the reply in place of append(output, reply...). It runs once, after the
	// replies before it, unless QueueRequest returns an error or the session closes.
	FilterReply func(output, reply []byte) []byte
	// MergeReplies, unless nil, makes a gateway send the request to every shard. It returns the reply for theirs, if none is an error.
	MergeReplies func(replies []resp.Reply) []byte

	command *command
	// write is nil for a read.
	write *kv.Command
	// transaction is set for EXECBATCH.
	transaction *session.Transaction
	// program is set for a script, and replaces a transaction that has one. On a gateway it has no steps.
	program *scriptProgram
	// answerOnNode, unless nil, returns the reply to a request that needs no replica.
	answerOnNode func(*NodeServer) []byte
	// steps is set for EXECBATCH.
	steps stepReplies
}

// NoSlot is a value of DataRequest.Slot.
const NoSlot = -1

// GetName returns the name of the command in lower case.
func (r *DataRequest) GetName() string { return r.command.name }

// IsWrite reports whether the request may change data.
func (r *DataRequest) IsWrite() bool { return r.write != nil }

// IsDeduplicated reports whether the request is a write that takes effect once, however often it is sent.
func (r *DataRequest) IsDeduplicated() bool {
	return r.write != nil && (r.command.hasRequestID || len(r.write.RequestID) > 0 || r.isScriptLoad() || r.IsReadOnlyScript())
}

// isScriptLoad excludes SCRIPT FLUSH, a late copy of which would remove later scripts.
func (r *DataRequest) isScriptLoad() bool {
	return r.MergeReplies != nil && r.program.write.Op == kv.OpStoreScript
}

// IsReadOnlyScript reports whether the request travels as a write, but runs anew whenever it is sent.
func (r *DataRequest) IsReadOnlyScript() bool { return r.command.evalName == "eval_ro" }

// HasRules reports whether the node checks the rules of a gateway's client, and so may log a refusal.
func (r *DataRequest) HasRules() bool { return string(r.Arguments[0]) == restrictName }

// IsScript reports whether the request is a write that can delay the later writes of its connection for long.
func (r *DataRequest) IsScript() bool { return r.program != nil }

// SumIntegers is a value of DataRequest.MergeReplies.
func SumIntegers(replies []resp.Reply) []byte {
	var sum int64
	for _, reply := range replies {
		sum += reply.Integer
	}
	return resp.AppendInteger(nil, sum)
}
