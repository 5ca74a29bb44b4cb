package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

const (
	// staleAddressDelay is how long a lookup may take before a dial uses the last IP address of the host.
	staleAddressDelay = 100 * time.Millisecond
	// refreshConnectTimeout limits the dial that refreshes such an address, from the end of its lookup.
	refreshConnectTimeout = 2 * time.Second
)

// hostDialer keeps the last IP address of each host, so that a change of leader needs no name server.
type hostDialer struct {
	resolver  *net.Resolver
	lastIPs   sync.Map // from a host to a string
	refreshes singleflight.Group
}

func (d *hostDialer) dialName(ctx context.Context, address string) (net.Conn, error) {
	return d.dialAndRecord(ctx, address, func() {})
}

// dialAndRecord calls onResolved before it connects to each IP address of the host.
func (d *hostDialer) dialAndRecord(ctx context.Context, address string, onResolved func()) (net.Conn, error) {
	dialer := net.Dialer{Resolver: d.resolver, Control: func(string, string, syscall.RawConn) error { onResolved(); return nil }}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		host, _, _ := net.SplitHostPort(address)
		ip, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		d.lastIPs.Store(host, ip)
	}
	return socket, err
}

// dialWithFallback uses the last IP address if the lookup is slow or fails. The caller must verify the node's identity.
func (d *hostDialer) dialWithFallback(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	lastIP, isKnown := d.lastIPs.Load(host)
	if !isKnown || lastIP == host {
		return d.dialName(ctx, address)
	}
	nameContext, cancelName := context.WithCancel(ctx)
	defer cancelName()
	var isResolved atomic.Bool
	timer := time.AfterFunc(staleAddressDelay, cancelName)
	socket, lookupErr := d.dialAndRecord(nameContext, address, func() { isResolved.CompareAndSwap(false, timer.Stop()) })
	if lookupErr == nil || isResolved.Load() || ctx.Err() != nil {
		return socket, lookupErr
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-d.refreshes.DoChan(address, func() (any, error) { return nil, d.refreshAddress(address) }):
			if currentIP, _ := d.lastIPs.Load(host); currentIP != lastIP {
				cancel() // The former address may be silent.
			}
		case <-ctx.Done():
		}
	}()
	socket, err := respconn.DialTCP(ctx, net.JoinHostPort(lastIP.(string), port))
	if err != nil {
		// The cancellations above are not the caller's, so the result must not match context.Canceled.
		return nil, errors.New("the lookup of " + host + " is slow or has failed: " + err.Error())
	}
	return socket, nil
}

// refreshAddress waits for the lookup as long as the system's resolver does.
func (d *hostDialer) refreshAddress(address string) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	socket, err := d.dialAndRecord(ctx, address, func() { time.AfterFunc(refreshConnectTimeout, cancel) })
	if err != nil {
		return err
	}
	return socket.Close()
}
