package detour

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const cutPollInterval = 10 * time.Millisecond

// Cuts injects failures of direct paths into the connections that goroutines use. The zero value injects none. It is safe
// for concurrent use.
type Cuts struct{ state atomic.Pointer[cutState] }

type cutState struct {
	addresses map[string]bool
	isAllCut  bool
}

// SetCuts stops the dials of addresses and the traffic with them. isAllCut stops the traffic with every address.
func (c *Cuts) SetCuts(addresses map[string]bool, isAllCut bool) {
	c.state.Store(&cutState{addresses, isAllCut})
}

// WaitForPath returns an error if ctx is done while the dials of address are stopped.
func (c *Cuts) WaitForPath(ctx context.Context, address string) error {
	for state := c.state.Load(); state != nil && state.addresses[address]; state = c.state.Load() {
		if !clock.SleepUntilDone(ctx, cutPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// DialAddress is respconn.DialTCP with the cuts.
func (c *Cuts) DialAddress(ctx context.Context, address string) (net.Conn, error) {
	if err := c.WaitForPath(ctx, address); err != nil {
		return nil, err
	}
	socket, err := respconn.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return &cutConn{TCPConn: socket.(*net.TCPConn), cuts: c, address: address}, nil
}

// cutConn holds its data during a cut, as TCP does.
type cutConn struct {
	*net.TCPConn
	cuts     *Cuts
	address  string
	isClosed atomic.Bool
}

func (c *cutConn) waitForPath() {
	for state := c.cuts.state.Load(); state != nil && (state.isAllCut || state.addresses[c.address]) && !c.isClosed.Load(); state = c.cuts.state.Load() {
		time.Sleep(cutPollInterval)
	}
}

func (c *cutConn) Read(buffer []byte) (int, error) {
	size, err := c.TCPConn.Read(buffer)
	if c.waitForPath(); c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *cutConn) Write(data []byte) (int, error) {
	c.waitForPath()
	return c.TCPConn.Write(data)
}

func (c *cutConn) Close() error {
	defer c.isClosed.Store(true)
	return c.TCPConn.Close()
}
