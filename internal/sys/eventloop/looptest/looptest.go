// Package looptest runs event loops in tests.
package looptest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Timeout bounds every wait of a test. It is long because the machine may be busy.
const Timeout = 20 * time.Second

// Loop is a running event loop.
type Loop struct {
	*eventloop.Loop
	t testing.TB
	// StopAndWait stops the loop and waits for it. It is idempotent, and runs when the test ends.
	StopAndWait func()
}

// Start runs a new loop whose process function has no deadline.
func Start(t testing.TB) *Loop {
	return StartWithProcess(t, func() time.Duration { return eventloop.Forever })
}

// StartWithProcess runs a new loop with the given process function.
func StartWithProcess(t testing.TB, process func() time.Duration) *Loop {
	t.Helper()
	loop, err := eventloop.New()
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() { result <- loop.Run(process) }()
	stopAndWait := sync.OnceFunc(func() {
		loop.Stop()
		if err := <-result; err != nil {
			t.Errorf("Run: %v", err)
		}
	})
	t.Cleanup(stopAndWait)
	return &Loop{Loop: loop, t: t, StopAndWait: stopAndWait}
}

// Execute runs task on the loop and waits for it.
func (l *Loop) Execute(task func()) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	if err := l.Call(ctx, task); err != nil {
		l.t.Fatal(err)
	}
}

// WaitUntil evaluates condition on the loop until it is true, and fails the test after Timeout.
func (l *Loop) WaitUntil(description string, condition func() bool) {
	l.t.Helper()
	clocktest.WaitUntil(l.t, Timeout, description, func() (isTrue bool) {
		l.Execute(func() { isTrue = condition() })
		return isTrue
	})
}

// ListenOnFreePort listens on loopback and returns the address.
func (l *Loop) ListenOnFreePort(priority eventloop.Priority, accept func(*eventloop.Conn) eventloop.Handler) string {
	l.t.Helper()
	var listener *eventloop.Listener
	var err error
	if l.Execute(func() { listener, err = l.Listen("127.0.0.1:0", priority, accept) }); err != nil {
		l.t.Fatal(err)
	}
	return listener.GetAddress()
}
