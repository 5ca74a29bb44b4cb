package eventloop_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// The loop runs in a child, because any activity of the test would wake the runtime's monitor thread.
func TestSaturatedLoopDoesNotStarveOtherGoroutines(t *testing.T) {
	const variable = "LEASEKV_TEST_SATURATED_LOOP"
	if os.Getenv(variable) != "" {
		runSaturatedLoop(t)
	}
	for _, processorCount := range []string{"1", "2"} {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), variable+"=1", "GOMAXPROCS="+processorCount)
		output, err := child.StdoutPipe()
		if err == nil {
			err = child.Start()
		}
		require.NoError(t, err)
		line, _ := bufio.NewReader(output).ReadString('\n')
		stopChild := func() { _, _ = child.Process.Kill(), child.Wait() }
		t.Cleanup(stopChild)
		loopAddress, goroutineAddress, _ := strings.Cut(strings.TrimSpace(line), " ")
		loopClient, goroutineClient := dialServer(t, loopAddress), dialServer(t, goroutineAddress)
		for _, client := range []net.Conn{loopClient, goroutineClient} {
			time.Sleep(100 * time.Millisecond) // The monitor thread falls asleep before the first write.
			writeText(t, client, "x")
			expectText(t, client, "x")
		}
		stopChild()
	}
}

// runSaturatedLoop echoes on the loop and on a goroutine. After its first input, the loop runs
// iterations that are too long for the busy mode, and never waits.
func runSaturatedLoop(t *testing.T) {
	isSaturated := false
	loop := looptest.StartWithProcess(t, func() time.Duration {
		if !isSaturated {
			return eventloop.Forever
		}
		for start := time.Now(); time.Since(start) < 3*time.Millisecond; {
		}
		return 0
	})
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
		isSaturated = true
		return echoInput(conn, input)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	fmt.Println(server.address, listener.Addr())
	conn, err := listener.Accept()
	if err == nil {
		_, err = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
	}
	t.Fatalf("the echo ended before the kill: %v", err)
}
