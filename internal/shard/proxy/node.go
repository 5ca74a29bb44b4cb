package proxy

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

const (
	// pingDelayDivisor gives, from request_timeout, the silence after which a node is asked for a sign of life.
	pingDelayDivisor = 8
	// maxWaitTickCount ends the wait for an entry. The node then handles the reads, and knows when to redirect them.
	maxWaitTickCount = 5
)

// Link carries streams to one node process. The node treats each as a client connection.
type Link interface {
	OpenStream(handler StreamHandler) Stream
	// SendPing makes the node send something, so that Node.HandleActivity is called.
	SendPing()
}

// Stream has the semantics of an eventloop.Conn. No method calls the handler before it returns.
type Stream interface {
	SendBytes(data []byte)
	PauseInput()
	ResumeInput()
	Close()
}

// StreamHandler has the semantics of an eventloop.Handler.
type StreamHandler interface {
	HandleInput(input []byte) (consumed int)
	HandleClose(err error)
}

// Feedback is the only memory of a node that an event loop of the endpoint writes. No answer depends on it.
type Feedback struct {
	// IsWaiting asks the node to clear it and to send something after its next progress.
	IsWaiting atomic.Bool
	_         [120]byte // The node reads the fields below rarely.
	ReadCount atomic.Uint64
	Recorder  traffic.Recorder
}

// NodeOptions describes a node process.
type NodeOptions struct {
	Shard    int
	Reader   *sharedread.Reader
	Link     Link
	Feedback *Feedback
	// PausedStreamSize bounds the input that a Stream buffers while it is paused.
	PausedStreamSize int
	// RequiresClientLease is that of the node's session.Options.
	RequiresClientLease bool
}

// Node is a node process of a Machine.
type Node struct {
	NodeOptions
	// AreClientsCut is an injected fault, during which the node's memory is not read either.
	AreClientsCut bool

	streams list.List
	// waitingStreams hold reads until the node's next progress.
	waitingStreams []*stream
	forwardedCount int
	// silenceDuration is how long the node has sent nothing although it owes a reply.
	silenceDuration       time.Duration
	hasSentPing, isSilent bool
	unrecordedReadCount   int
}

// HandleActivity must follow any input from the node.
func (n *Node) HandleActivity() {
	n.silenceDuration, n.hasSentPing, n.isSilent = 0, false, false
	waitingCount := len(n.waitingStreams)
	for index := range waitingCount {
		s := n.waitingStreams[index]
		s.isWaiting = false
		s.runHeldReads(0)
		s.connection.client.FinishCallback()
	}
	n.waitingStreams = slices.Delete(n.waitingStreams, 0, waitingCount)
}

func (n *Node) isReadable() bool { return n != nil && !n.AreClientsCut }

func (n *Node) advanceTimeouts(requestTimeout time.Duration) {
	n.waitingStreams = slices.DeleteFunc(n.waitingStreams, func(s *stream) bool {
		if s.waitTickCount++; s.waitTickCount >= maxWaitTickCount {
			s.forwardHeldReads()
			s.isWaiting = false
		}
		return !s.isWaiting
	})
	if n.forwardedCount == 0 && !n.hasSentPing {
		n.silenceDuration = 0
		return
	}
	switch n.silenceDuration += TickInterval; {
	case n.hasSentPing && n.silenceDuration > requestTimeout:
		n.isSilent = true
		n.failStreams()
	case !n.hasSentPing && n.silenceDuration > requestTimeout/pingDelayDivisor:
		n.hasSentPing = true
		n.Link.SendPing()
	}
}

func (n *Node) failStreams() {
	for n.streams.Len() > 0 {
		n.streams.Front().Value.(*stream).HandleClose(nil)
	}
}

func (n *Node) recordRead(keys ...[]byte) {
	n.unrecordedReadCount++
	for _, key := range keys {
		n.Feedback.Recorder.RecordKey(traffic.Read, key)
	}
}

func (n *Node) recordLatency(latency time.Duration) {
	if n.unrecordedReadCount > 0 {
		n.Feedback.ReadCount.Add(uint64(n.unrecordedReadCount))
		n.Feedback.Recorder.RecordLatency(traffic.Read, latency, n.unrecordedReadCount)
		n.unrecordedReadCount = 0
	}
}
