package clients

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// connection is a library's client with a single socket.
type connection struct {
	executeCommand func(ctx context.Context, command ...string) (any, error)
	closeSocket    func()
}

// pool gives each attempt a connection of its own, so that no read waits behind a held write.
type pool struct {
	addresses    []string
	connect      func(ctx context.Context, address string) (connection, error)
	isErrorReply func(error) bool
	idle         chan connection
	addressIndex atomic.Int64
	isClosed     atomic.Bool
	verifier     incarnationVerifier
}

const maxIdleCount = 64

func (p *pool) isAnswer(err error) bool {
	return err == nil || p.isErrorReply(err) && !retryablePattern.MatchString(err.Error())
}

// attemptCommand moves the whole pool to the next gateway if it fails.
func (p *pool) attemptCommand(ctx context.Context, timeout time.Duration, command []string) (reply any, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index := p.addressIndex.Load()
	var c connection
	select {
	case c = <-p.idle:
	default:
		if c, err = p.connect(ctx, p.addresses[int(index)%len(p.addresses)]); err == nil {
			err = p.prepareConnection(ctx, c, int(index))
		}
		if err != nil && p.isErrorReply(err) { // It is no answer to command, and may come from another server.
			err = errors.New("the handshake failed: " + err.Error())
		}
	}
	if err == nil {
		reply, err = c.executeCommand(ctx, command...)
	}
	if p.isAnswer(err) && !p.isClosed.Load() {
		select {
		case p.idle <- c:
			return reply, err
		default:
		}
	} else if p.addressIndex.CompareAndSwap(index, index+1) {
		p.closeIdleConnections()
	}
	if c.closeSocket != nil {
		go c.closeSocket()
	}
	return reply, err
}

// prepareConnection verifies the cluster, and makes the gateway refuse a debit that the network has delayed.
func (p *pool) prepareConnection(ctx context.Context, c connection, addressIndex int) error {
	incarnation, err := c.executeCommand(ctx, "CLIENT", "INCARNATION")
	if err != nil {
		return err
	}
	if err := p.verifier.verifyGateway(addressIndex, len(p.addresses), fmt.Sprint(incarnation)); err != nil {
		return err
	}
	now, err := c.executeCommand(ctx, "CLIENT", "DEADLINE", "0")
	if milliseconds, _ := now.(int64); err == nil {
		_, err = c.executeCommand(ctx, "CLIENT", "DEADLINE", fmt.Sprint(milliseconds+connectionLifetime.Milliseconds()))
	}
	return err
}

func (p *pool) closeIdleConnections() {
	for {
		select {
		case c := <-p.idle:
			go c.closeSocket()
		default:
			return
		}
	}
}

// Close closes the connections. Pending calls end with their present attempt.
func (p *pool) Close() error {
	p.isClosed.Store(true)
	p.closeIdleConnections()
	return nil
}
