package service

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// livenessTimeout is the time without an answer after which a service is stalled.
const livenessTimeout = time.Second

// Liveness answers the supervisor's question whether a service does its work. It runs only when asked.
type Liveness struct {
	mutex sync.Mutex
	loops []*eventloop.Loop
}

// AddLoop makes the service count as stalled while loop runs no task.
func (l *Liveness) AddLoop(loop *eventloop.Loop) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loops = append(l.loops, loop)
}

// StartResponder answers CheckLiveness, one call at a time, until the result is closed.
func (l *Liveness) StartResponder(machine Machine, kind Kind) (io.Closer, error) {
	listener, err := net.Listen("unix", machine.formatLivenessSocket(kind))
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			if connection, err := listener.Accept(); err == nil {
				l.answerConnection(connection)
			} else if errors.Is(err, net.ErrClosed) {
				return
			} else {
				time.Sleep(livenessTimeout) // The process lacks descriptors or memory.
			}
		}
	}()
	return listener, nil
}

func (l *Liveness) answerConnection(connection net.Conn) {
	defer connection.Close()
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, loop := range l.loops {
		if loop.Call(ctx, func() {}) != nil {
			return
		}
	}
	_, _ = connection.Write([]byte{1}) // It fails only if the supervisor has stopped waiting.
}

// CheckLiveness returns nil if every loop of the service responds. The error is ECONNREFUSED if it does not run.
func (m Machine) CheckLiveness(kind Kind) error {
	connection, err := net.Dial("unix", m.formatLivenessSocket(kind))
	if err != nil {
		return err
	}
	defer connection.Close()
	if err = connection.SetDeadline(time.Now().Add(livenessTimeout)); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	return err
}

func (m Machine) formatLivenessSocket(kind Kind) string {
	return formatAbstractAddress(m.RunID, m.Name, kind, "liveness")
}
