package sharedlog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// session is the writer's state for one connected node.
type session struct {
	node    raft.NodeID
	conn    shm.Conn
	mailbox *mailbox
	event   shm.Event
	// takenCount is the submittedCount of the last record. isQueued is true until that is completed.
	takenCount  uint64
	isQueued    bool
	needsSignal bool
	recordTime  time.Time
}

// startAccepting serves each node on a goroutine. Call stop after the loop has ended.
func (w *writer) startAccepting(address string) (stop func(), err error) {
	listener, err := shm.Listen(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				w.loop.Post(func() { w.completeRecords(err) })
				return
			}
			group.Go(func() {
				defer conn.Close()
				defer context.AfterFunc(ctx, func() { conn.Close() })()
				if err := w.serveSession(conn); err != nil {
					// The node logs the refusal, unless it has ended.
					_ = conn.Send([]byte(err.Error()))
				}
			})
		}
	})
	return func() {
		cancel()
		listener.Close()
		group.Wait()
	}, nil
}

// serveSession returns once the connection has ended, or returns the reason for a refusal.
func (w *writer) serveSession(conn shm.Conn) error {
	message, descriptors, err := receiveMessage(conn, 2)
	if err != nil {
		return err
	}
	event := shm.Event(descriptors[1])
	defer event.Close()
	segment, err := shm.MapSegment(descriptors[0], shm.ReadWrite)
	if err != nil {
		return err
	}
	defer segment.Close()
	h, err := decodeHello(message)
	if err != nil {
		return err
	}
	if len(segment.Bytes) != mailboxSize {
		return fmt.Errorf("the mailbox has %d bytes, expected %d", len(segment.Bytes), mailboxSize)
	}
	// The node's start has renewed its own stamps. Only a clean stop and a start renew those of the log.
	if err := w.log.CheckDirectory(); err != nil {
		w.logger.Warn("the service restarts, because its directory was changed", "cause", err)
		w.loop.Stop()
		return err
	}
	s := &session{node: h.node, conn: conn, mailbox: getMailbox(segment), event: event}
	if callErr := w.loop.Call(context.Background(), func() { err = w.addSession(s, h.members) }); callErr != nil || err != nil {
		return cmp.Or(callErr, err)
	}
	if id := w.log.GetID(); conn.Send(id[:], int(w.event)) == nil {
		waitForEnd(conn)
	}
	// After an error, the loop has ended and no longer uses the mailbox.
	_ = w.loop.Call(context.Background(), func() { w.removeSession(s) })
	return nil
}

func (w *writer) addSession(s *session, members []raft.NodeID) error {
	err := w.log.AdmitNode(s.node, members)
	if err == nil {
		w.sessions = append(w.sessions, s)
	}
	return err
}

// removeSession still takes the release of a node that has stopped cleanly.
func (w *writer) removeSession(s *session) {
	w.takeRecord(s)
	w.log.RemoveNode(s.node)
	w.sessions = slices.DeleteFunc(w.sessions, func(other *session) bool { return other == s })
}

// receiveMessage returns an error with the text of a message that has not descriptorCount descriptors.
func receiveMessage(conn shm.Conn, descriptorCount int) ([]byte, []int, error) {
	message, descriptors, err := conn.Receive()
	if err != nil || len(descriptors) == descriptorCount {
		return message, descriptors, err
	}
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
	return nil, nil, fmt.Errorf("received %.200q", message)
}

// waitForEnd returns when the other process has ended or conn is closed. No message follows the handshake.
func waitForEnd(conn shm.Conn) { _, _, _ = receiveMessage(conn, 0) }
