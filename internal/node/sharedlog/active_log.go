package sharedlog

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	fileCheckInterval = time.Second
	// creationRetryDelay follows the failure of a log.
	creationRetryDelay = 5 * time.Second
	// A node can have about half of fileSizePerNode without a checkpoint, which each cycle must repeat. The limit
	// bounds what every node reads after a power loss.
	fileSizePerNode = 512 << 10
	maxFileSize     = 2 * storage.DefaultSharedFileSize
)

// activeLog is a log with its grants. Everything that can wait for the disk runs off the event loop.
type activeLog struct {
	*storage.SharedLog
	service *service.Service
	alarm   commitAlarm
	// earlierLogs holds the paths of the logs that existed before it.
	earlierLogs []string
	// members is indexed by shard.
	members map[int]member
	// operationCount jobs and writes are in flight. The last one closes an abandoned log.
	operationCount                     int
	isWriting, isVerifying, isRenewing bool
}

type member struct {
	node         raft.NodeID
	owner        *shm.OwnerView
	identityFile identityfile.Path
}

func (s *Server) maintainLog() {
	s.timer.Reset(fileCheckInterval)
	log := s.active
	if log == nil {
		s.startLog()
		return
	}
	if s.recordStalledGrants(); log.service.GetStatistics().OpenGrantCount > 0 {
		s.recorder.timer.Reset(fileCheckInterval / 2)
	}
	if log.service.EndAbandonedGrants(); !log.isVerifying {
		log.isVerifying = true
		s.runJob(log.verifyFiles, func() { log.isVerifying = false })
	}
}

// verifyFiles repeats a failed check, because a write beside it changes two timestamps one after the other.
func (l *activeLog) verifyFiles() error {
	if l.VerifyFiles() == nil {
		return nil
	}
	return l.VerifyFiles()
}

func (s *Server) startLog() {
	if s.isCreating {
		return
	}
	s.isCreating = true
	log := &activeLog{members: map[int]member{}, alarm: newCommitAlarm()}
	fileSize := min(max(int64(s.links.CountMachineNodes())*fileSizePerNode, storage.DefaultSharedFileSize), maxFileSize)
	s.executor.Run(func() error { return log.createFiles(s.options.Directory, fileSize, s.logger) }, func(err error) {
		if s.isCreating = false; err != nil {
			s.handleFailure(err)
			return
		}
		s.logger.Info("created a shared log", "path", log.GetReference().Path)
		s.active, log.service = log, service.New(service.Options{
			Log: log.SharedLog, Network: s.links, Commits: s.options.Commits, FinishWrite: s.finishWrite, UpdateAlarm: log.updateAlarm, Logger: s.logger,
		})
		for conn := range s.conns {
			s.offerLog(conn)
		}
	})
}

func (l *activeLog) createFiles(directory string, fileSize int64, logger *slog.Logger) (err error) {
	l.earlierLogs = listLogs(directory)
	removeUnusedLogs(l.earlierLogs, logger)
	id := rand.Uint64() | 1
	l.SharedLog, err = storage.CreateSharedLog(storage.SharedLogOptions{FS: vfs.OS, ParentDirectory: directory, ID: id, FileSize: fileSize})
	if err != nil {
		// On a full disk, the nodes need the space.
		removeUnusedLog(filepath.Join(directory, storage.FormatSharedLogName(id)))
	}
	return err
}

func (l *activeLog) closeFiles() error { return errors.Join(l.alarm.closeTimers(), l.Close()) }

func (l *activeLog) updateAlarm() {
	now := clock.System{}.Now().Raw
	l.alarm.setDeadline(l.service.UpdateStorageDeadline(now), now)
}

// handleFailure sends the nodes back to their own logs.
func (s *Server) handleFailure(err error) {
	s.failureCount++
	s.logger.Error("the shared log has failed, so the nodes use their own logs", "error", err, "retry_delay", creationRetryDelay)
	s.abandonLog()
	s.timer.Reset(creationRetryDelay)
}

func (s *Server) abandonLog() {
	if log := s.active; log != nil {
		log.service.CloseGrants()
		s.totals = s.sumStatistics()
		s.active = nil
		s.closeIfUnused(log)
	}
}

func (s *Server) closeIfUnused(log *activeLog) {
	if log.operationCount == 0 {
		// Close writes nothing, so its error loses nothing.
		go func() { _ = log.closeFiles() }()
	}
}

// beginOperation returns the completion of an operation on the active log. It calls onSuccess unless that log has been abandoned.
func (s *Server) beginOperation(onSuccess func()) func(error) {
	log := s.active
	log.operationCount++
	return func(err error) {
		switch log.operationCount--; {
		case log != s.active:
			s.closeIfUnused(log)
		case err != nil:
			s.handleFailure(err)
		default:
			onSuccess()
		}
	}
}

func (s *Server) runJob(work func() error, onSuccess func()) {
	s.executor.Run(work, s.beginOperation(onSuccess))
}

func (s *Server) writeBatch() {
	log := s.active
	log.isWriting = true
	s.runWithRecentLabel(func() {
		if s.pacer.updateBusy(time.Now(), log.GetAddedSize()) {
			for conn := range s.conns {
				s.sendLoad(conn)
			}
		}
		write, err := log.service.BeginBatch()
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.syncCount++
		s.executor.WriteDurably(write.File, write.Data, write.Offset, s.beginOperation(func() { s.finishBatch(write) }))
	})
}

func (s *Server) finishBatch(write storage.SharedWrite) {
	s.runWithRecentLabel(func() {
		s.active.isWriting = false
		if err := s.active.service.FinishBatch(write, nil); err != nil {
			s.handleFailure(err)
		}
	})
}

// runWithRecentLabel keeps step from renewing the log's label on the loop. Under load, the renewal runs beside the writes.
func (s *Server) runWithRecentLabel(step func()) {
	log := s.active
	lifetime := log.GetLabelLifetime()
	if lifetime < storage.SharedLabelLifetime/4 {
		s.runJob(log.renewLabel, step)
		return
	}
	if lifetime < storage.SharedLabelLifetime/2 && !log.isRenewing {
		log.isRenewing = true
		s.runJob(log.renewLabel, func() { log.isRenewing = false })
	}
	step()
}

func (l *activeLog) renewLabel() error {
	l.RenewLabel()
	return nil
}
