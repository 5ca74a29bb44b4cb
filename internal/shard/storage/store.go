// Package storage keeps one node's write-ahead log, snapshots and metadata in a locked directory.
// It distinguishes a torn final write, which it truncates, from damage and from a restored copy,
// which put the node into recovery. docs/internals/storage.md describes the files.
//
// The package starts no goroutine and has no clock of its own, so it is deterministic if its FS, Executor
// and Random are.
package storage

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

var (
	// ErrLocked means that another process uses the directory.
	ErrLocked = vfs.ErrLocked
	// ErrForeignDirectory means that the directory holds another node's data, or unrelated files.
	ErrForeignDirectory = errors.New("foreign directory")
	// ErrUnknownVersion means that an intact file has a format version that this build cannot read.
	ErrUnknownVersion = errors.New("unknown format version")
	// ErrNothingToRecover means that Options.RecoveryID cannot be meant for this directory.
	ErrNothingToRecover = errors.New("--recover found no data: mount the volume, or remove the flag if the data is lost")
	// ErrCorrupt is the class of all damage.
	ErrCorrupt = errors.New("damaged data")
)

var errUnreleasedFormat = fmt.Errorf("%w: it was written by an unreleased build, whose format 4 differs from that of release 0.3.0", ErrForeignDirectory)

// isDamage reports whether err describes the stored data rather than a failed operation.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, idfile.ErrDamaged)
}

func formatDamage(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// Executor performs disk work away from the event loop. done always runs later, on the event
// loop, never inside the call. Jobs may run concurrently.
type Executor interface {
	// Run calls work, which may block.
	Run(work func() error, done func(error))
	// WriteDurably has the effect of file.WriteDurably. Only RenewWriteTime changes data until done runs.
	WriteDurably(file vfs.File, data []byte, offset int64, done func(error))
}

// WriteObserver is called on the event loop at the start and at the completion of each AppendWrite.
type WriteObserver interface {
	BeginWrite()
	EndWrite()
}

// Identity names the node that a directory belongs to.
type Identity struct {
	ClusterID string
	Shard     int
	Node      raft.NodeID
}

func (i Identity) String() string {
	return fmt.Sprintf("node %d of shard %d in cluster %q", i.Node, i.Shard, i.ClusterID)
}

// DirectoryID is random. It is replaced whenever the directory is found empty, damaged or copied,
// and for a new Options.RecoveryID.
type DirectoryID [16]byte

func (id DirectoryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the ID in hexadecimal.
func (id DirectoryID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText parses the output of MarshalText.
func (id *DirectoryID) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("directory ID %.64q must be %d hexadecimal digits", text, 2*len(id))
	}
	copy(id[:], decoded)
	return nil
}

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Executor  Executor
	Directory string
	Identity  Identity
	// RecoveryID, unless it is empty or the previous start had it too, treats the directory as if it might have lost writes.
	RecoveryID string
	// CheckDirectory, unless nil, returns the cause for which an intact directory must recover.
	CheckDirectory func(DirectoryID, raft.HardState) error
	// LoadLogEnd, unless nil, returns a result of GetLogEnd and the service's record for that ID, or zero values. A directory that lacks either recovers.
	LoadLogEnd func(DirectoryID) (LogEnd, GrantEnd)
	// IsLogEndKept, unless nil, reports whether the record of that ID can have followed the log. LoadContents calls it after a reboot.
	IsLogEndKept func(DirectoryID) bool
	// AllowsEmptyRecovery suppresses ErrNothingToRecover. The caller must know that the volume is mounted.
	AllowsEmptyRecovery bool
	// Random is the source of directory and segment IDs. nil selects crypto/rand.
	Random io.Reader
	// SegmentSize is the size up to which log segments grow: a multiple of vfs.BlockSize, at least
	// two blocks. 0 selects DefaultSegmentSize.
	SegmentSize int64
	// MinStoredLogSize is the least size to which obsolete segments are retained for followers. With 0, the snapshot's size decides.
	MinStoredLogSize int64
	// MaxReplaySize, unless 0, bounds the bytes of committed commands that LoadContents keeps in memory.
	MaxReplaySize int64
	// FeatureVersion is the highest that the node supports. nil selects raft.NewestFeatureVersion.
	FeatureVersion *raft.FeatureVersion
	// Service, unless nil, lets writes go to a shared log. A grant that the directory names is replayed without it too.
	Service Service
	// SharedLogFS holds the shared logs. nil selects FS.
	SharedLogFS vfs.FS
	// CheckpointSize is the size of the records in a shared log at which the own log gets their entries. 0 selects 64 KiB.
	CheckpointSize int
	// Runner, WriteObserver and Logger may be nil.
	Runner        parallel.Runner
	WriteObserver WriteObserver
	Logger        *slog.Logger
}

// Store is an open data directory. After Open, call LoadContents once, and then AppendWrite.
type Store struct {
	options          Options
	directory        vfs.Directory
	openState        raft.HardState
	namedGrantAtOpen bool
	storedSize       int64
	snapshots        snapshotCatalog
	idFiles          idFiles

	// bootRecord is that of the current DirectoryID.
	bootRecord bootRecord
	// isLogEndKnown is true if Open found the last synced batch named by a seal or by the boot record.
	// Timestamps are then not needed as evidence of a copy.
	isLogEndKnown bool
	// hasRunInThisBoot is true if Open found the manifest in the boot record.
	hasRunInThisBoot bool
	// recordedEnd and recordedGrantEnd are the results of Options.LoadLogEnd, unless Open has found another cause of recovery first.
	recordedEnd      LogEnd
	recordedGrantEnd GrantEnd

	// loadedLog is nil except between the two parts of a load.
	loadedLog *storedLog
	// commitAck and uncertainEnd are set by LoadContents.
	commitAck      raft.Index
	uncertainEnd   raft.Position
	truncatedFiles atomic.Pointer[[]string]
	// isRecoveryIDIgnored is true if an earlier start has applied Options.RecoveryID.
	isRecoveryIDIgnored bool

	storedLabel         storedLabel
	isRollbackSuspected bool
	isLogEndUnproved    bool
	// log and grants belong to LoadContents, and afterwards to the event loop.
	log    logWriter
	grants grantWriter

	// manifest points to an immutable copy of the file. manifestMutex serializes its updates and
	// is held during I/O, so the event loop never takes it.
	manifest      atomic.Pointer[manifest]
	manifestMutex sync.Mutex

	recoveryCause atomic.Pointer[string]
	logSize       atomic.Int64
	snapshotSize  atomic.Int64

	// closeMutex is held for reading by every job that modifies the directory.
	closeMutex sync.RWMutex
	isClosed   bool
	isSealed   bool
}

// GetHardState returns the newest state that Open found. LoadContents verifies it, and its result prevails.
func (s *Store) GetHardState() raft.HardState { return s.openState }

// GetLockID returns the ID of this process's lock on the directory.
func (s *Store) GetLockID() raft.LockID {
	current, _ := s.directory.GetLockTokens()
	return raft.LockID(current)
}

// ListEarlierLocks returns locks on the directory whose holders are known to have ended.
func (s *Store) ListEarlierLocks() (ids []raft.LockID) {
	_, earlier := s.directory.GetLockTokens()
	for _, token := range earlier {
		ids = append(ids, raft.LockID(token))
	}
	return ids
}

// GetDirectoryID returns the current ID. LoadContents replaces it if it finds damage.
func (s *Store) GetDirectoryID() DirectoryID { return s.manifest.Load().directoryID }

// GetRecoveryCause returns why the node is recovering, or "" if it is not.
func (s *Store) GetRecoveryCause() string { return *s.recoveryCause.Load() }

// IsRollbackSuspected reports, after LoadContents, whether there is evidence of a rollback but no proof.
// The store then leaves it to the caller to verify its contents.
func (s *Store) IsRollbackSuspected() bool { return s.isRollbackSuspected }

func (s *Store) setRecoveryCause(cause string) { s.recoveryCause.Store(&cause) }

// GetLogSize returns the disk bytes of log written since the current snapshot was adopted.
func (s *Store) GetLogSize() int64 { return s.logSize.Load() }

// GetSnapshotSize returns the file size of the adopted snapshot.
func (s *Store) GetSnapshotSize() int64 { return s.snapshotSize.Load() }

// GetInitRecord returns the value of SaveInitRecord, unless the DirectoryID was replaced since.
func (s *Store) GetInitRecord() []DirectoryID { return slices.Clone(s.manifest.Load().initRecord) }

// SaveInitRecord durably stores the directory IDs of the shard's founding members. It blocks.
func (s *Store) SaveInitRecord(ids []DirectoryID) error {
	if len(ids) > raft.MaxMemberCount {
		return fmt.Errorf("init record of %d IDs exceeds the limit of %d", len(ids), raft.MaxMemberCount)
	}
	return s.runUnlessClosed(func() error {
		return s.updateManifest(func(m *manifest) { m.initRecord = slices.Clone(ids) })
	})
}

// runUnlessClosed keeps the directory locked while work runs.
func (s *Store) runUnlessClosed(work func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed || s.isSealed {
		return s.wrapError(fs.ErrClosed)
	}
	return s.wrapError(work())
}

func (s *Store) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("data directory %s: %w", s.options.Directory, err)
}

// Close waits for running jobs and releases the lock. It writes nothing. Call it on the event loop
// or after the loop has ended, with no Executor.WriteDurably in flight.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	return errors.Join(s.log.closeFiles(), s.directory.Close())
}
