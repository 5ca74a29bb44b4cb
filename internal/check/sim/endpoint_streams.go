package sim

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// openConnection connects to the process or to its endpoint.
func (p *process) openConnection() *connection {
	if p.endpoint != nil && p.node.cluster.random.drawBool(0.6) {
		return p.endpoint.openConnection()
	}
	return p.openNodeConnection()
}

// postTask runs task on the event loop that serves k.
func (k *connection) postTask(task func()) {
	if k.proxy != nil {
		k.process.endpoint.postTask(task)
	} else {
		k.process.node.postTask(task)
	}
}

func (k *connection) probeLease(acceptsLease bool) clientlease.Report {
	if k.proxy != nil {
		return k.proxy.ProbeLease(0, acceptsLease)
	}
	k.session.SetLeaseReads(acceptsLease)
	return k.process.replica.ReportClientLease()
}

func (k *connection) queueRead(command *session.Command, keys [][]byte) {
	k.queueRequest(command, keys, func(target *session.Session) { target.QueueRead(command, resp.Version2, 0, keys) })
}

func (k *connection) queueWrite(command *session.Command, write *kv.Command) {
	k.queueRequest(command, nil, func(target *session.Session) {
		if err := target.QueueWrite(command, resp.Version2, 0, write); err != nil {
			k.cluster.reportViolation(CheckProcessFailure, "%+v is invalid: %v", write, err)
		}
	})
}

// queueRequest gives an endpoint the index of queueOnNode as the command name.
func (k *connection) queueRequest(command *session.Command, keys [][]byte, queueOnNode func(*session.Session)) {
	if k.proxy == nil {
		queueOnNode(&k.session)
		return
	}
	e := k.process.endpoint
	arguments := append([][]byte{[]byte(strconv.Itoa(len(e.requests)))}, keys...)
	e.requests = append(e.requests, queueOnNode)
	if k.hasEnded = k.hasEnded || k.proxy.QueueRequest(&proxy.Request{Command: command, Arguments: arguments, Version: resp.Version2}) != nil; k.hasEnded {
		k.session.AddReply(resp.AppendError(nil, "CLUSTERDOWN"))
	}
}

// nodeStream is both ends of a stream from the endpoint to its process. It implements proxy.Stream.
type nodeStream struct {
	*connection
	handler proxy.StreamHandler
	// inputTime is that of the endpoint when it sent the input.
	inputTime time.Duration
	isClosed  bool
}

// OpenStream implements proxy.Link.
func (e *endpoint) OpenStream(handler proxy.StreamHandler) proxy.Stream {
	s := &nodeStream{connection: &connection{cluster: e.cluster, process: e.process}, handler: handler}
	s.session.Init(&e.process.group, s, &s.output)
	return s
}

// SendPing implements proxy.Link.
func (e *endpoint) SendPing() { e.postNodeTask(func() { e.postTask(e.target.HandleActivity) }) }

func (e *endpoint) postNodeTask(task func()) {
	if !e.hasNodeExited {
		e.process.node.postTask(task)
	}
}

func (s *nodeStream) SendBytes(data []byte) {
	e := s.process.endpoint
	arguments, _, _ := new(resp.RequestParser).ParseRequest(bytes.Clone(data), nil)
	inputTime := e.inputTime
	e.postNodeTask(func() {
		if s.inputTime = inputTime; !slices.Contains(e.streams, s) {
			e.streams = append(e.streams, s)
		}
		s.runCommand(arguments)
		s.session.FinishInput(1, 0, false)
		s.session.RunQueue()
	})
}

func (s *nodeStream) runCommand(arguments [][]byte) {
	switch name := string(arguments[0]); name {
	case "CLIENT":
		s.session.SetLeaseReads(string(arguments[2]) == "ON")
	case "READONLY", "READWRITE":
		s.session.SetFollowerReads(name == "READONLY")
	default:
		index, _ := strconv.Atoi(name)
		s.cluster.countPath(pathRequestForwarded)
		s.process.endpoint.requests[index](&s.session)
		return
	}
	s.session.AddReply(resp.AppendSimpleString(nil, "OK"))
}

func (s *nodeStream) GetInputDelay() (delay, stallDuration time.Duration) {
	return time.Nanosecond, s.cluster.now - s.inputTime
}

func (*nodeStream) PauseInput()  { panic("a simulated client has no limit on its output") }
func (*nodeStream) ResumeInput() {}

func (s *nodeStream) Close() {
	s.isClosed = true
	s.process.endpoint.postNodeTask(s.session.Close)
}

// runStreams is runSessions for the streams of an endpoint, which may be nil.
func (e *endpoint) runStreams(isPollDue bool) {
	if e == nil {
		return
	}
	for _, s := range e.streams {
		if s.advanceSession(isPollDue); s.isPolled && !s.session.IsIdle() {
			e.process.wakeTime = min(e.process.wakeTime, e.process.nextPollTime)
		}
		if output := s.output; len(output) > 0 {
			s.output = nil
			e.postTask(func() {
				if !s.isClosed {
					s.handler.HandleInput(output)
				}
				e.target.HandleActivity()
			})
		}
	}
	e.streams = slices.DeleteFunc(e.streams, func(s *nodeStream) bool { return s.session.IsIdle() })
	e.applySendPause()
}

// isUnordered reports whether the requests of k may execute in any order.
func (k *connection) isUnordered() bool { return k.proxy != nil && k.session.AcceptsDeferral() }
