package sharedlog

import (
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// WritePort passes writes from another event loop to the service, and back. Its methods run on that loop.
type WritePort struct{ submitted, finished writePipe }

// WriteOrigin is the type of service.Write.Origin.
type WriteOrigin interface{ GetPort() *WritePort }

// OpenWritePort is safe on any goroutine. finishWrite runs on loop.
func (s *Server) OpenWritePort(loop *eventloop.Loop, finishWrite func(*service.Write)) *WritePort {
	port := new(WritePort)
	port.submitted.connectLoop(s.loop, s.submitWrite)
	port.finished.connectLoop(loop, finishWrite)
	return port
}

// SubmitWrite takes effect with the next FlushWrites.
func (p *WritePort) SubmitWrite(write *service.Write) {
	p.submitted.unflushed = append(p.submitted.unflushed, write)
}

// FlushWrites wakes the service at most once.
func (p *WritePort) FlushWrites() { p.submitted.flushWrites() }

func (s *Server) submitWrite(write *service.Write) {
	if s.active != nil {
		s.active.service.SubmitWrite(write)
		return
	}
	write.SetOutcome(readlink.StatusDeclined, nil)
	s.finishWrite(write)
}

func (s *Server) finishWrite(write *service.Write) {
	pipe := &write.Origin.(WriteOrigin).GetPort().finished
	if pipe.unflushed = append(pipe.unflushed, write); len(pipe.unflushed) == 1 {
		s.unflushedPipes = append(s.unflushedPipes, pipe)
	}
}

func (s *Server) flushFinishedWrites() {
	for _, pipe := range s.unflushedPipes {
		pipe.flushWrites()
	}
	s.unflushedPipes = s.unflushedPipes[:0]
}

// writePipe carries writes in their order from one event loop to another.
type writePipe struct {
	// unflushed belongs to the sender.
	unflushed []*service.Write
	receiver  *eventloop.Loop
	receive   func()

	mutex   sync.Mutex // guards flushed
	flushed []*service.Write
}

func (p *writePipe) connectLoop(receiver *eventloop.Loop, handleWrite func(*service.Write)) {
	var received []*service.Write
	p.receiver, p.receive = receiver, func() {
		p.mutex.Lock()
		received, p.flushed = p.flushed, received[:0]
		p.mutex.Unlock()
		for _, write := range received {
			handleWrite(write)
		}
	}
}

func (p *writePipe) flushWrites() {
	if len(p.unflushed) == 0 {
		return
	}
	p.mutex.Lock()
	isPosted := len(p.flushed) > 0
	p.flushed, p.unflushed = append(p.flushed, p.unflushed...), p.unflushed[:0]
	p.mutex.Unlock()
	if !isPosted {
		p.receiver.Post(p.receive)
	}
}
