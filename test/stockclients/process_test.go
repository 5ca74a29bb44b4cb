package stockclients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/examples/clients"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// processCall is one line of a driver's input. It is a debit if it has a RequestID, and otherwise a read.
type processCall struct {
	ID             int64   `json:"id"`
	Key            string  `json:"key"`
	Amount         int64   `json:"amount"`
	RequestID      string  `json:"requestID"`
	TimeoutSeconds float64 `json:"timeoutSeconds"`
	// IsClose closes the store instead, and has no reply.
	IsClose bool `json:"isClose"`
}

// processReply is one line of a driver's output.
type processReply struct {
	ID           int64
	Value, Error string
	IsApproved   bool
	Remaining    int64 `json:"remaining,string"`
}

// processStore passes calls to a driver in testdata.
type processStore struct {
	process *exec.Cmd
	input   io.Writer
	lastID  atomic.Int64
	// replies maps the ID of each pending call to its chan processReply.
	replies sync.Map
	exited  chan struct{}
}

func startProcessStore(t *testing.T, program string, arguments ...string) *processStore {
	s := &processStore{process: exec.Command(program, arguments...), exited: make(chan struct{})}
	var errorOutput strings.Builder
	s.process.Stderr = &errorOutput
	input, inputErr := s.process.StdinPipe()
	output, outputErr := s.process.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, s.process.Start()))
	s.input = input
	go func() {
		defer close(s.exited)
		s.readReplies(output)
		_ = s.process.Wait() // An early exit fails the calls, and Close kills the process.
	}()
	t.Cleanup(func() {
		if <-s.exited; t.Failed() {
			t.Logf("standard error of %s %q:\n%.4000s", program, arguments, errorOutput.String())
		}
	})
	return s
}

func (s *processStore) readReplies(output io.Reader) {
	for decoder := json.NewDecoder(output); ; {
		var reply processReply
		if decoder.Decode(&reply) != nil {
			return
		}
		if channel, found := s.replies.LoadAndDelete(reply.ID); found {
			channel.(chan processReply) <- reply
		}
	}
}

// runCall leaves it to the driver's store to enforce the deadline of ctx.
func (s *processStore) runCall(ctx context.Context, call processCall) (reply processReply, err error) {
	deadline, _ := ctx.Deadline()
	call.ID, call.TimeoutSeconds = s.lastID.Add(1), max(time.Until(deadline), 0).Seconds()
	channel := make(chan processReply, 1)
	s.replies.Store(call.ID, channel)
	// Encode makes one call of Write, which os.File serializes.
	if err := json.NewEncoder(s.input).Encode(call); err != nil {
		return reply, err
	}
	select {
	case reply = <-channel:
		if reply.Error != "" {
			return reply, errors.New(reply.Error)
		}
		return reply, nil
	case <-s.exited:
		return reply, fmt.Errorf("the driver ended with %v", s.process.ProcessState)
	case <-time.After(time.Until(deadline) + testcluster.Timeout):
		return reply, fmt.Errorf("the driver has not replied %v after the deadline", testcluster.Timeout)
	}
}

func (s *processStore) Get(ctx context.Context, key string) (string, error) {
	reply, err := s.runCall(ctx, processCall{Key: key})
	return reply.Value, err
}

func (s *processStore) Debit(ctx context.Context, key string, amount int64, requestID string) (clients.Decision, error) {
	reply, err := s.runCall(ctx, processCall{Key: key, Amount: amount, RequestID: requestID})
	return clients.Decision{IsApproved: reply.IsApproved, Remaining: reply.Remaining}, err
}

func (s *processStore) Close() error { return s.process.Process.Kill() }

// closeStore closes s but not its driver, so that pending calls report their results.
func closeStore(s store) error {
	if process, isProcess := s.(*processStore); isProcess {
		return json.NewEncoder(process.input).Encode(processCall{IsClose: true})
	}
	return s.Close()
}
