package clients

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// library adapts the single-node client of a Redis library, which must not resend commands.
type library struct {
	// connectNode runs prepareConnection on each socket.
	connectNode  func(dialer *nodeDialer) (nodeClient, error)
	isErrorReply func(error) bool
}

type nodeClient interface {
	executeCommand(ctx context.Context, command []string) (any, error)
	closeClient()
}

// nodeDialer opens and prepares the sockets of one nodeClient.
type nodeDialer struct {
	address         string
	set             *connectionSet
	hasStaleAddress atomic.Bool
}

// dialNode divides attemptTimeout among the addresses of the host.
func (d *nodeDialer) dialNode(ctx context.Context) (socket net.Conn, err error) {
	host, port, err := net.SplitHostPort(d.address)
	if err != nil {
		return nil, err
	}
	addresses, isStale, err := d.set.resolver.resolveHost(ctx, host)
	if isStale {
		d.hasStaleAddress.Store(true)
	}
	deadline := time.Now().Add(attemptTimeout)
	for index, address := range addresses {
		timeout := time.Until(deadline) / time.Duration(len(addresses)-index)
		if socket, err = dialResetting(ctx, net.JoinHostPort(address, port), timeout); err == nil {
			break
		}
	}
	return socket, err
}

// dialResetting makes Close discard unacknowledged data. Otherwise the kernel retransmits an abandoned debit for minutes.
func dialResetting(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	socket, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := socket.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// prepareConnection rejects another cluster at a stale address. It checks that last, because the first execute may dial.
func (d *nodeDialer) prepareConnection(execute func(command ...string) (any, error)) error {
	if err := d.configureConnection(execute); err != nil || !d.hasStaleAddress.Load() {
		return err
	}
	info, err := execute("INFO", "cluster")
	if err != nil {
		return err
	}
	if actual, expected := parseIdentity(info), d.set.slotMap.Load().identity; actual != expected {
		return fmt.Errorf("the last known address of %s has the identity %q, expected %q", d.address, actual, expected)
	}
	return nil
}

// configureConnection lets a follower answer reads, or makes the node refuse a debit that a proxy or a pause has delayed.
func (d *nodeDialer) configureConnection(execute func(command ...string) (any, error)) error {
	if d.set.isReader {
		_, err := execute("READONLY")
		return err
	}
	reply, err := execute("CLIENT", "DEADLINE", "0")
	if nodeMilliseconds, isInteger := reply.(int64); isInteger {
		_, err = execute("CLIENT", "DEADLINE", strconv.FormatInt(nodeMilliseconds+writeDeadline.Milliseconds(), 10))
	} else if err != nil && strings.Contains(err.Error(), "unknown subcommand") {
		return nil // an earlier release
	}
	return err
}

// connectionSet holds a connection to each node in use, until ctx ends.
type connectionSet struct {
	ctx      context.Context
	library  library
	isReader bool
	resolver *hostResolver
	slotMap  *atomic.Pointer[slotMap]

	mutex       sync.Mutex
	connections map[string]*connection
}

type connection struct {
	getClient       func() (nodeClient, error)
	closeConnection context.CancelFunc
	pendingCommands sync.WaitGroup
}

// beginCommand returns the connection to address, with one more of its pendingCommands.
func (s *connectionSet) beginCommand(address string) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections[address] == nil {
		ctx, cancel := context.WithCancel(s.ctx)
		c := &connection{closeConnection: cancel, getClient: sync.OnceValues(func() (nodeClient, error) {
			client, err := s.library.connectNode(&nodeDialer{address: address, set: s})
			if err == nil {
				context.AfterFunc(ctx, client.closeClient)
			}
			return client, err
		})}
		if s.connections[address] = c; !s.isReader {
			timer := time.AfterFunc(writerLifetime, func() { s.retireConnection(address, c) })
			context.AfterFunc(ctx, func() { timer.Stop() })
		}
	}
	s.connections[address].pendingCommands.Add(1)
	return s.connections[address]
}

// retireConnection makes later commands use a new connection. It closes c after its pendingCommands, or after closeDelay.
func (s *connectionSet) retireConnection(address string, c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections[address] != c {
		return
	}
	delete(s.connections, address)
	timer := time.AfterFunc(closeDelay, c.closeConnection)
	go func() {
		c.pendingCommands.Wait()
		timer.Reset(0)
	}()
}

// executeCommand retires the connection if it fails, leaves command unanswered for attemptTimeout, or refuses
// a write, after which the node executes no other write on it.
func (s *connectionSet) executeCommand(ctx context.Context, address string, command ...string) (any, error) {
	if s.ctx.Err() != nil {
		return nil, errClosed
	}
	c := s.beginCommand(address)
	defer c.pendingCommands.Done()
	timer := time.AfterFunc(attemptTimeout, func() { s.retireConnection(address, c) })
	client, err := c.getClient()
	if err != nil {
		s.retireConnection(address, c)
		return nil, err
	}
	if ctx.Err() != nil || hasDeadlinePassed(ctx) {
		timer.Stop()
		return nil, cmp.Or(ctx.Err(), errCallEnded)
	}
	// Another node's reply cancels ctx, but only this node's reply shows that the connection works.
	commandContext := context.WithoutCancel(ctx)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		commandContext, cancel = context.WithDeadline(commandContext, deadline)
		defer cancel()
	}
	reply, err := client.executeCommand(commandContext, command)
	isAnswered := err == nil || s.library.isErrorReply(err)
	if isAnswered {
		timer.Stop()
	}
	if !isAnswered && !hasDeadlinePassed(ctx) || err != nil && !s.isReader && isRetryableReply(err.Error()) {
		s.retireConnection(address, c)
	}
	return reply, err
}

// hasDeadlinePassed checks both clocks, because the monotonic one stops while the machine is suspended.
func hasDeadlinePassed(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && min(time.Until(deadline), time.Until(deadline.Round(0))) <= 0
}
