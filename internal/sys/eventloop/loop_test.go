package eventloop_test

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// The pauses move the loop between its two wait modes. A lost wake-up is a timeout.
func TestNoWakeUpIsLostAcrossWaitModes(t *testing.T) {
	loop := looptest.Start(t)
	client := dialServer(t, startServer(loop, eventloop.PriorityClient, echoInput).address)
	const roundCount, callerCount, callCount = 6, 4, 300
	actual := 0
	for round := range roundCount {
		var group sync.WaitGroup
		for range callerCount {
			group.Go(func() {
				for range callCount {
					loop.Execute(func() { actual++ })
				}
			})
		}
		group.Wait()
		time.Sleep(time.Duration(round) * 20 * time.Millisecond)
		writeText(t, client, "x")
		expectText(t, client, "x")
	}
	if expected := roundCount * callerCount * callCount; actual != expected {
		t.Errorf("expected %d tasks, actual %d", expected, actual)
	}
}

func TestProcessRunsAgainAfterItsSleep(t *testing.T) {
	for _, sleep := range []time.Duration{0, 100 * time.Microsecond, 5 * time.Millisecond} {
		const iterationCount = 50
		done, count, start := make(chan struct{}), 0, time.Now()
		looptest.StartWithProcess(t, func() time.Duration {
			if count++; count == iterationCount {
				close(done)
				return eventloop.Forever
			}
			return sleep
		})
		select {
		case <-done:
		case <-time.After(looptest.Timeout):
			t.Fatalf("sleep %v: the loop did not wake up", sleep)
		}
		// A signal can end a wait early, so the bound is half of the sum.
		if minimum, actual := sleep*iterationCount/2, time.Since(start); actual < minimum {
			t.Errorf("sleep %v: expected at least %v, actual %v", sleep, minimum, actual)
		}
	}
}

func TestBusyLoopPermitsGarbageCollection(t *testing.T) {
	looptest.StartWithProcess(t, func() time.Duration { return 200 * time.Microsecond })
	time.Sleep(100 * time.Millisecond)
	done := make(chan struct{})
	go func() {
		runtime.GC()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(looptest.Timeout):
		t.Fatal("garbage collection did not finish")
	}
}

func TestTimersRunInDeadlineOrder(t *testing.T) {
	loop := looptest.Start(t)
	var actual []string
	loop.Execute(func() {
		startTimer := func(name string, delay time.Duration) *eventloop.Timer {
			timer := loop.NewTimer(func() { actual = append(actual, name) })
			timer.Reset(delay)
			return timer
		}
		startTimer("first", time.Hour).Reset(0)
		moved := startTimer("third", 0)
		startTimer("stopped", 0).Stop()
		startTimer("second", 10*time.Millisecond)
		moved.Reset(20 * time.Millisecond)
	})
	loop.WaitUntil("three timers have run", func() bool { return len(actual) >= 3 })
	if expected := []string{"first", "second", "third"}; !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestStatsReportLag(t *testing.T) {
	const lag = 30 * time.Millisecond
	loop := looptest.Start(t)
	loop.Execute(func() { time.Sleep(lag) })
	loop.WaitUntil("the lag is reported", func() bool { return loop.GetStats().RecentLag >= lag && loop.GetStats().MaxLag >= lag })
}

func TestWatchReadable(t *testing.T) {
	loop := looptest.Start(t)
	var fds [2]int
	require.NoError(t, unix.Pipe2(fds[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
	defer unix.Close(fds[0])
	defer unix.Close(fds[1])
	actual := make([]byte, 1)
	var err error
	loop.Execute(func() { err = loop.WatchReadable(fds[0], func() { _, _ = unix.Read(fds[0], actual) }) })
	if _, writeErr := unix.Write(fds[1], []byte("x")); err != nil || writeErr != nil {
		t.Fatal(err, writeErr)
	}
	loop.WaitUntil("the byte is read", func() bool { return actual[0] == 'x' })
	loop.StopAndWait()
}

func TestCallFailsAfterStop(t *testing.T) {
	loop := looptest.Start(t)
	loop.StopAndWait()
	if actual := loop.Call(context.Background(), func() { t.Error("task ran") }); !errors.Is(actual, eventloop.ErrStopped) {
		t.Errorf("expected ErrStopped, actual %v", actual)
	}
}

func TestListenNamesPortInUseAndRebindsAfterStop(t *testing.T) {
	first, second := looptest.Start(t), looptest.Start(t)
	address := startServer(first, eventloop.PriorityClient, echoInput).address
	client := dialServer(t, address)
	writeText(t, client, "x")
	expectText(t, client, "x")
	var err error
	listen := func() { _, err = second.Listen(address, eventloop.PriorityClient, nil) }
	if second.Execute(listen); !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), address) {
		t.Fatalf("expected EADDRINUSE with %s, actual %v", address, err)
	}
	first.StopAndWait()
	if second.Execute(listen); err != nil {
		t.Fatalf("listen while the old connection is closing: %v", err)
	}
}

func TestAcceptPausesWithoutDescriptors(t *testing.T) {
	loop := looptest.Start(t)
	address := startServer(loop, eventloop.PriorityClient, echoInput).address
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	setLimit := func(limit uint64) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: original.Max}); err != nil {
			t.Error(err)
		}
	}
	defer setLimit(original.Cur)
	var client net.Conn
	loop.Execute(func() {
		client = dialServer(t, address)
		setLimit(0)
	})
	expectFewIterations(t, loop)
	setLimit(original.Cur)
	writeText(t, client, "x")
	expectText(t, client, "x")
}

func TestDial(t *testing.T) {
	loop := looptest.Start(t)
	address := startServer(loop, eventloop.PriorityPeer, echoInput).address
	for _, test := range []struct{ address, expected string }{
		{address, "echo"},
		{strings.Replace(address, "127.0.0.1", "localhost", 1), "echo"},
		{reserveRefusingAddress(t), "connection refused"},
		{"127.0.0.1", "missing port"},
	} {
		var actual string
		loop.Execute(func() {
			loop.Dial(test.address, looptest.Timeout, eventloop.PriorityPeer, func(conn *eventloop.Conn, err error) eventloop.Handler {
				if err != nil {
					actual = err.Error()
					return nil
				}
				echoInput(conn, []byte("echo"))
				return &testHandler{conn: conn, onInput: func(_ *eventloop.Conn, input []byte) int {
					actual = string(input)
					return len(input)
				}}
			})
		})
		loop.WaitUntil("the dial has a result", func() bool { return actual != "" })
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s: expected %q, actual %q", test.address, test.expected, actual)
		}
	}
}

// reserveRefusingAddress binds a port without listening on it.
func reserveRefusingAddress(t *testing.T) string {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(fd) })
	require.NoError(t, unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := unix.Getsockname(fd)
	require.NoError(t, err)
	return (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: bound.(*unix.SockaddrInet4).Port}).String()
}

func TestIdleClientIterationSkipsProcessUntilItsDeadline(t *testing.T) {
	const requestCount = 200
	processCount, isIdle, sleep := 0, true, eventloop.Forever
	loop := looptest.StartWithProcess(t, func() time.Duration {
		processCount++
		return sleep
	})
	loop.Execute(func() { loop.SkipProcessWhile(func() bool { return isIdle }) })
	var observedCount atomic.Int64
	observeAndEcho := func(conn *eventloop.Conn, input []byte) int {
		observedCount.Store(int64(processCount))
		return echoInput(conn, input)
	}
	client := dialServer(t, startServer(loop, eventloop.PriorityClient, observeAndEcho).address)
	peer := dialServer(t, startServer(loop, eventloop.PriorityPeer, observeAndEcho).address)
	// countCalls returns the number of process calls between the first and the last of its requests.
	countCalls := func(conn net.Conn, count int) int64 {
		var first int64
		for index := range count + 1 {
			writeText(t, conn, "x")
			expectText(t, conn, "x")
			if index == 0 {
				first = observedCount.Load()
			}
		}
		return observedCount.Load() - first
	}
	require.GreaterOrEqual(t, countCalls(peer, requestCount), int64(requestCount))
	require.Less(t, countCalls(client, requestCount), int64(requestCount))
	loop.Execute(func() { isIdle = false })
	require.GreaterOrEqual(t, countCalls(client, requestCount), int64(requestCount))
	loop.Execute(func() { isIdle, sleep = true, 0 })
	require.GreaterOrEqual(t, countCalls(client, requestCount), int64(requestCount))
}
