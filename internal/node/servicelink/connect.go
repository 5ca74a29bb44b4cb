package servicelink

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const (
	network = "unixpacket"
	// The delay between the attempts of a node doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// Options are common to both sides.
type Options struct {
	// Directory is the absolute path of the service's directory, two levels below the machine's data directory. It determines the address.
	Directory string
	Acceptors []Acceptor
	Logger    *slog.Logger
}

// getAddress returns an abstract address, which the kernel frees with its process, and which has no limit on the path.
// It covers the inode of the data directory, because containers on one network can mount different volumes at one path.
func (o *Options) getAddress() *net.UnixAddr {
	var status unix.Stat_t
	// The supervisor has created the data directory, and nodes exit without it.
	_ = unix.Stat(filepath.Dir(filepath.Dir(o.Directory)), &status)
	identity := fmt.Appendf(nil, "%d %d %s", status.Dev, status.Ino, o.Directory)
	return &net.UnixAddr{Net: network, Name: fmt.Sprintf("@leasekv-service-%x", sha256.Sum256(identity))}
}

// RunClient keeps node connected to whichever service process listens, until ctx is done. Its connections do not overlap.
func RunClient(ctx context.Context, options Options, node raft.NodeID, owner *shm.Owner) {
	hello := Message{Kind: kindHello, Payload: wire.AppendUint(nil, node), Files: []*os.File{owner.GetFile()}}
	for delay := time.Duration(0); ctx.Err() == nil; delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		clock.SleepUntilDone(ctx, delay)
		socket, err := net.DialUnix(network, nil, options.getAddress())
		if err != nil {
			continue
		}
		conn, startTime := &Conn{socket: socket}, time.Now()
		if err := conn.runConnection(ctx, func() error { return conn.SendMessage(hello) }, options.Acceptors); err != nil {
			options.Logger.Warn("the connection to the machine service has failed", "error", err)
		} else if time.Since(startTime) > maxRetryDelay {
			delay = 0
		}
	}
}

// RunServer waits until its predecessor has given up the address, and then accepts nodes until ctx is done.
// It returns after the last Handler.HandleClose.
func RunServer(ctx context.Context, options Options) {
	for ; ctx.Err() == nil; clock.SleepUntilDone(ctx, minRetryDelay) {
		if listener, err := net.ListenUnix(network, options.getAddress()); err == nil {
			acceptNodes(ctx, listener, options)
		}
	}
}

func acceptNodes(ctx context.Context, listener *net.UnixListener, options Options) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		socket, err := listener.AcceptUnix()
		if err != nil {
			clock.SleepUntilDone(ctx, maxRetryDelay)
			continue
		}
		conn := &Conn{socket: socket}
		connections.Go(func() {
			if err := conn.runConnection(ctx, func() error { return conn.receiveMessage(conn.acceptHello) }, options.Acceptors); err != nil {
				options.Logger.Warn("the connection to a node has failed", "node", conn.Node, "error", err)
			}
		})
	}
}

func (c *Conn) acceptHello(message Message) (err error) {
	if message.Kind != kindHello || len(message.Files) != 1 {
		return fmt.Errorf("the first message has kind %d and %d files, expected kind %d and 1 file", message.Kind, len(message.Files), kindHello)
	}
	fields := wire.NewReader(message.Payload)
	c.Node = raft.ReadNodeID(&fields)
	if err = fields.Finish(); err == nil {
		c.Owner, err = shm.OpenOwnerView(message.Files[0])
	}
	return err
}
