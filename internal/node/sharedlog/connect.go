package sharedlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// The delay between two attempts to connect doubles within these bounds.
const (
	minConnectDelay = 20 * time.Millisecond
	maxConnectDelay = time.Second
)

func (c *Client) startConnecting() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	c.stopConnecting = func() {
		cancel()
		group.Wait()
	}
	group.Go(func() {
		loggedCause := ""
		for delay := minConnectDelay; ctx.Err() == nil; delay = min(2*delay, maxConnectDelay) {
			// The supervisor reports a writer that does not run.
			if err := c.runSession(ctx); err == nil {
				delay, loggedCause = minConnectDelay, ""
			} else if ctx.Err() == nil && !errors.Is(err, unix.ECONNREFUSED) && err.Error() != loggedCause {
				loggedCause = err.Error()
				c.options.Logger.Warn("the node does not use the shared log", "cause", err)
			}
			clock.SleepUntilDone(ctx, delay)
		}
	})
}

// runSession returns nil once an accepted connection has ended.
func (c *Client) runSession(ctx context.Context) error {
	conn, err := shm.Dial(c.options.Machine.FormatSocket(service.Log))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	segment, err := shm.CreateSegment("leasekv-log-mailbox", mailboxSize)
	if err != nil {
		return err
	}
	defer segment.Close()
	event, err := shm.NewEvent()
	if err != nil {
		return err
	}
	defer event.Close()
	reference, writerEvent, err := c.exchangeHello(conn, segment.Descriptor, int(event))
	if err != nil {
		return err
	}
	defer writerEvent.Close()
	// These calls have no deadline, because the loop may use the mailbox until the second has run or the loop has ended.
	loop := c.options.Loop
	if callErr := loop.Call(context.Background(), func() {
		if err = loop.WatchEvent(int(event), func() {}); err == nil {
			c.mailbox, c.writerEvent = getMailbox(segment), writerEvent
			c.options.Store.AttachSharedLog(c, reference)
		}
	}); callErr != nil || err != nil {
		return cmp.Or(callErr, err)
	}
	waitForEnd(conn)
	return loop.Call(context.Background(), func() {
		c.PollCompletion()
		loop.UnwatchEvent(int(event))
		c.recordTimer.Stop()
		c.mailbox, c.isSubmitted = nil, false
		c.options.Store.DetachSharedLog()
	})
}

func (c *Client) exchangeHello(conn shm.Conn, descriptors ...int) (reference storage.SharedLogReference, writerEvent shm.Event, err error) {
	if reference.Path, err = findRelativePath(c.options.DataDirectory, c.options.Machine.GetDirectory(service.Log)); err != nil {
		return reference, 0, err
	}
	h := hello{node: c.options.Node}
	if err := c.options.Loop.Call(context.Background(), func() { h.members = c.options.ListMembers() }); err != nil {
		return reference, 0, err
	}
	if err := conn.Send(encodeHello(h), descriptors...); err != nil {
		return reference, 0, err
	}
	reply, descriptors, err := receiveMessage(conn, 1)
	if err != nil {
		return reference, 0, err
	}
	copy(reference.ID[:], reply)
	return reference, shm.Event(descriptors[0]), nil
}

// findRelativePath refuses a log on another file system. The node would depend on two volumes, a snapshot
// of one would be incomplete, and a synced entry would not prove that the node can sync a vote.
func findRelativePath(dataDirectory, logDirectory string) (string, error) {
	var dataStatus, logStatus unix.Stat_t
	if err := errors.Join(unix.Stat(dataDirectory, &dataStatus), unix.Stat(logDirectory, &logStatus)); err != nil {
		return "", fmt.Errorf("stat %s and %s: %w", dataDirectory, logDirectory, err)
	}
	if dataStatus.Dev != logStatus.Dev {
		return "", fmt.Errorf("%s and %s are on different file systems", dataDirectory, logDirectory)
	}
	return filepath.Rel(dataDirectory, logDirectory)
}
