package sharedlog

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	fileCheckInterval = time.Second
	// creationRetryDelay follows the failure of a log.
	creationRetryDelay = 5 * time.Second
)

// Server writes one log at a time, on an event loop of its own.
type Server struct {
	directory string
	logger    *slog.Logger
	loop      *eventloop.Loop
	executor  *diskio.Executor
	ownSignal *os.File
	timer     *eventloop.Timer
	conns     map[*servicelink.Conn]bool

	isWriting   bool
	deferredErr error

	// These are nil while there is no log.
	log     *storage.SharedLog
	service *service.Service
	// earlierLogs holds the paths of the logs that existed before log.
	earlierLogs []string
}

// NewServer returns a server that keeps its logs in directory. The caller must call Run.
func NewServer(directory string, logger *slog.Logger) (*Server, error) {
	loop, err := eventloop.New()
	if err != nil {
		return nil, err
	}
	s := &Server{directory: directory, logger: logger, loop: loop, conns: map[*servicelink.Conn]bool{}}
	if s.ownSignal, err = watchSignal(loop, func() {}); err == nil {
		s.executor, err = diskio.NewExecutor(loop)
	}
	if err != nil {
		loop.Close()
		return nil, err
	}
	s.executor.GetWriteDeadline = func() int64 { return math.MaxInt64 }
	s.timer = loop.NewTimer(s.maintainLog)
	return s, nil
}

// Run serves grants until ctx is done.
func (s *Server) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, s.loop.Stop)()
	err := s.loop.Run(s.writeBatch)
	return errors.Join(err, s.executor.Close(), s.closeLog(), s.ownSignal.Close())
}

func (s *Server) writeBatch() time.Duration {
	if s.log == nil {
		return time.Hour
	}
	s.service.CollectRecords()
	if s.service.FlushOutput(); s.isWriting || !s.service.HasRecords() {
		return time.Hour
	}
	if write, err := s.service.BeginBatch(); s.checkLog(err) {
		s.isWriting = true
		s.executor.WriteDurably(write.File, write.Data, write.Offset, func(err error) {
			s.isWriting = false
			s.checkLog(s.service.FinishBatch(write, err))
		})
	}
	return time.Hour
}

// checkLog reports whether the log has had no error. Otherwise it abandons the log, after any write
// in flight, and the nodes write checkpoints.
func (s *Server) checkLog(err error) bool {
	if err, s.deferredErr = errors.Join(s.deferredErr, err), nil; s.isWriting {
		s.deferredErr = err
	} else if err != nil {
		s.logger.Error("the shared log has failed, so the nodes use their own logs", "error", errors.Join(err, s.closeLog()), "retry_delay", creationRetryDelay)
		s.timer.Reset(creationRetryDelay)
	}
	return err == nil
}

func (s *Server) closeLog() error {
	log := s.log
	if log == nil {
		return nil
	}
	s.service.CloseGrants()
	s.log, s.service = nil, nil
	return log.Close()
}

func (s *Server) maintainLog() {
	s.timer.Reset(fileCheckInterval)
	if s.log == nil {
		s.checkLog(s.createLog())
	} else {
		s.service.EndAbandonedGrants()
		s.checkLog(s.log.VerifyFiles())
	}
}

func (s *Server) createLog() (err error) {
	s.earlierLogs = listLogs(s.directory)
	for _, path := range s.earlierLogs {
		removeUnusedLog(path)
	}
	id := rand.Uint64() | 1
	s.log, err = storage.CreateSharedLog(storage.SharedLogOptions{FS: vfs.OS, ParentDirectory: s.directory, ID: id, FileSize: storage.DefaultSharedFileSize})
	if err != nil {
		// On a full disk, the nodes need the space.
		removeUnusedLog(filepath.Join(s.directory, storage.FormatSharedLogName(id)))
		return err
	}
	s.logger.Info("created a shared log", "path", s.log.GetReference().Path)
	s.service = service.New(service.Options{Log: s.log, Commits: new(grant.CommitTable), Logger: s.logger})
	for conn := range s.conns {
		if err := s.offerLog(conn); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) offerLog(conn *servicelink.Conn) error {
	reference := s.log.GetReference()
	if err := addUser(reference.Path, conn.Node); err != nil {
		return err
	}
	// A failure ends only that connection.
	_ = conn.SendMessage(servicelink.Message{Kind: kindLog, Payload: encodeReference(reference), Files: []*os.File{s.ownSignal}})
	return nil
}

// AcceptNode is a servicelink.Acceptor. The first node starts the log, because the predecessor has then stopped listening.
func (s *Server) AcceptNode(conn *servicelink.Conn) servicelink.Handler {
	s.loop.Post(func() {
		s.conns[conn] = true
		if s.log != nil {
			s.checkLog(s.offerLog(conn))
		} else if !s.timer.IsScheduled() {
			s.maintainLog()
		}
	})
	return nodeHandler{s, conn}
}

type nodeHandler struct {
	server *Server
	conn   *servicelink.Conn
}

func (h nodeHandler) HandleMessage(message servicelink.Message) error {
	switch message.Kind {
	case kindGrant:
		return h.receiveGrant(message)
	case kindOnlyLog:
		return h.releaseEarlierLogs(message)
	default:
		return nil
	}
}

func (h nodeHandler) HandleClose() { h.server.loop.Post(func() { delete(h.server.conns, h.conn) }) }

func (h nodeHandler) receiveGrant(message servicelink.Message) error {
	terms, err := grant.DecodeTerms(message.Payload)
	if err != nil {
		return err
	}
	node := grantor{OwnerView: h.conn.Owner}
	if node.signal, err = receiveSignal(message, 2); err != nil {
		return err
	}
	if node.memory, err = shm.MapSegment(message.Files[0], true); err != nil {
		node.signal.closeSignal()
		return err
	}
	segment, err := grant.NewSegment(node.memory.Data)
	if err != nil {
		node.ReleaseMemory()
		return err
	}
	h.server.loop.Post(func() {
		if h.server.log != nil {
			h.server.service.AcceptGrant(terms, segment, node)
		} else {
			service.EndGrant(segment, node)
		}
	})
	return nil
}

func (h nodeHandler) releaseEarlierLogs(message servicelink.Message) error {
	s := h.server
	reference, err := decodeReference(message.Payload)
	if err != nil {
		return err
	}
	s.loop.Post(func() {
		if s.log != nil && s.log.GetReference() == reference {
			go removeUser(s.earlierLogs, h.conn.Node)
		}
	})
	return nil
}

// grantor implements service.Grantor.
type grantor struct {
	*shm.OwnerView
	signal signal
	memory *shm.Segment
}

func (g grantor) WakeNode() { g.signal.raiseSignal() }

func (g grantor) ReleaseMemory() {
	g.signal.closeSignal()
	g.memory.Close()
}
