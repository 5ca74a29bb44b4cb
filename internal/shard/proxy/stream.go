package proxy

import (
	"bytes"
	"container/list"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

var (
	failedReadReply  = resp.AppendError(nil, "TRYAGAIN the node has exited, or was silent for request_timeout")
	failedWriteReply = resp.AppendError(nil, "UNCERTAIN the write may or may not take effect: its node has exited, or was silent for request_timeout")
)

// forwardedRequest awaits the reply of a node.
type forwardedRequest struct {
	session.Reservation
	size int
	// changesMode marks a request of the endpoint itself, which has no Reservation.
	changesMode bool
}

// stream holds the requests of one connection for one shard. Deferred writes have a second one, because the
// node would hold the reads behind them. Among ordered requests, the forwarded ones precede the held ones.
type stream struct {
	connection            *Connection
	node                  *Node
	shard                 int
	carriesDeferredWrites bool
	// element is in node.streams, or nil once the stream is closed.
	element *list.Element
	// size is the memory that the session accounts for. It includes inputSize, that of the buffered replies.
	size, inputSize int

	// transport is nil until a request is forwarded.
	transport Stream
	sentMode  mode
	forwarded fifo.Queue[forwardedRequest]
	isPaused  bool

	held []*heldRead
	// isWaiting is true while node.waitingStreams has the stream.
	isWaiting     bool
	waitTickCount int
}

func (s *stream) countRequests() int { return s.forwarded.GetLength() + len(s.held) }

func (s *stream) addSize(size int) {
	s.size += size
	s.connection.session.AddQueuedSize(size)
}

func (s *stream) forwardRequest(arguments [][]byte, requestMode mode, reservation session.Reservation) {
	m := s.connection.machine
	if s.transport == nil {
		s.transport, s.sentMode = s.node.Link.OpenStream(s), s.node.getInitialMode()
	}
	for _, command := range s.sentMode.listChanges(requestMode) {
		s.sendRequest(resp.AppendCommand(nil, command...), forwardedRequest{changesMode: true})
	}
	s.sentMode, m.encoded = requestMode, resp.AppendCommand(m.encoded[:0], arguments...)
	s.sendRequest(m.encoded, forwardedRequest{Reservation: reservation})
}

func (s *stream) sendRequest(encoded []byte, request forwardedRequest) {
	request.size = len(encoded)
	s.addSize(request.size)
	s.forwarded.Push(request)
	s.node.forwardedCount++
	s.transport.SendBytes(encoded)
}

// answerOldest answers the oldest forwarded request.
func (s *stream) answerOldest(reply []byte) {
	request := s.forwarded.Pop()
	s.node.forwardedCount--
	if s.addSize(-request.size); !request.changesMode {
		s.connection.session.SupplyReply(request.Reservation, reply)
	}
}

// HandleInput implements StreamHandler.
func (s *stream) HandleInput(input []byte) (consumed int) {
	c := s.connection
	for consumed < len(input) && !s.pauseIfFull() {
		request := s.forwarded.Peek()
		reply, size, err := resp.ParseReply(input[consumed:])
		if err != nil || request == nil || request.changesMode && reply.Kind == resp.KindError {
			s.HandleClose(err)
			return len(input)
		}
		if size == 0 {
			break
		}
		isWrite := request.IsWrite
		if isWrite && reply.Kind == resp.KindError {
			c.session.RecordWriteError(s.shard, string(reply.Bytes))
		}
		s.answerOldest(input[consumed:][:size])
		if consumed += size; reply.Kind == resp.KindError && bytes.HasPrefix(reply.Bytes, []byte("MOVED ")) {
			if c.redirectingNode = s.node; isWrite {
				s.redirectHeldReads(reply.Bytes[bytes.LastIndexByte(reply.Bytes, ' ')+1:])
			}
		}
	}
	inputSize := len(input) - consumed
	if s.isPaused {
		inputSize += s.node.PausedStreamSize
	}
	s.addSize(inputSize - s.inputSize)
	s.inputSize = inputSize
	s.runHeldReads(0)
	c.client.FinishCallback()
	return consumed
}

func (s *stream) pauseIfFull() (isPaused bool) {
	if request := s.forwarded.Peek(); request != nil && !s.connection.session.CanSupplyReply(request.Reservation) {
		s.isPaused, s.connection.hasPausedStream = true, true
		s.transport.PauseInput()
	}
	return s.isPaused
}

// HandleClose implements StreamHandler. It fails the requests.
func (s *stream) HandleClose(error) {
	if s.element == nil {
		return
	}
	for request := s.forwarded.Peek(); request != nil; request = s.forwarded.Peek() {
		if request.IsWrite {
			s.answerOldest(failedWriteReply)
		} else {
			s.answerOldest(failedReadReply)
		}
	}
	for _, read := range s.held {
		s.connection.session.SupplyReply(read.reservation, failedReadReply)
	}
	s.close()
	s.connection.client.FinishCallback()
}

// close abandons the requests.
func (s *stream) close() {
	s.node.streams.Remove(s.element)
	s.node.forwardedCount -= s.forwarded.GetLength()
	s.forwarded, s.held = fifo.Queue[forwardedRequest]{}, nil
	s.addSize(-s.size)
	s.updateShardState()
	s.element = nil
	s.connection.streams = slices.DeleteFunc(s.connection.streams, func(other *stream) bool { return other == s })
	if s.transport != nil {
		s.transport.Close()
	}
}

// updateShardState ignores a closed stream, whose successor may have requests.
func (s *stream) updateShardState() {
	if s.element != nil && s.countRequests() == 0 && s.shard != AnyShard && !s.carriesDeferredWrites {
		s.connection.shards[s.shard].hasOrderedRequests = false
	}
}
