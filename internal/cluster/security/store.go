package security

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ReloadInterval is the period at which the files are checked. inotify is not used, because its
	// default limit of 128 instances for each user is below the node count of a host.
	ReloadInterval        = time.Second
	expiryWarningPeriod   = 30 * 24 * time.Hour
	expiryWarningInterval = 24 * time.Hour
)

// State is what a node has loaded. It is immutable.
type State struct {
	Certificates *Certificates
	Users        *Users
	Status       Status
}

// Store holds the current State of a node. GetState is safe on any goroutine.
type Store struct {
	directory        Directory
	certificateFile  string
	readCertificates func() (*Certificates, error)
	state            atomic.Pointer[State]
	versions         [3]fileVersion
	// usersContent is nil while the users file is the source. loadedUsers is its value at the last loadState.
	usersContent   atomic.Pointer[string]
	loadedUsers    *string
	usersDeadline  atomic.Pointer[time.Time]
	reloadRequests chan struct{}
}

// fileVersion changes with a file's content or permissions. It is zero for a missing file.
type fileVersion struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

// OpenStore fails unless the certificates of machine are valid. The result has no users yet.
func OpenStore(directory Directory, clusterID string, machine Machine) (*Store, error) {
	return openStore(directory, directory.GetMachineFile(machine.Name), func() (*Certificates, error) { return directory.ReadCertificates(clusterID, machine) })
}

func openStore(directory Directory, certificateFile string, readCertificates func() (*Certificates, error)) (*Store, error) {
	s := &Store{directory: directory, certificateFile: certificateFile, readCertificates: readCertificates, reloadRequests: make(chan struct{}, 1)}
	s.usersContent.Store(new(""))
	s.usersDeadline.Store(&time.Time{})
	s.versions = s.readVersions()
	return s, s.loadState(&State{Users: &Users{}})
}

// GetState returns the newest valid certificates and users.
func (s *Store) GetState() *State { return s.state.Load() }

func (s *Store) readVersions() (versions [3]fileVersion) {
	for index, path := range []string{s.directory.GetAuthorityFile(), s.certificateFile, s.directory.GetUsersFile()} {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil {
			versions[index] = fileVersion{stat.Ino, stat.Size, stat.Ctim}
		}
	}
	return versions
}

// loadState keeps the certificates or the users of previous if their files are invalid.
func (s *Store) loadState(previous *State) error {
	certificates, err := s.readCertificates()
	hasExpired := s.hasConfirmationExpired() // A confirmation follows its users, so it is read before them.
	users := previous.Users
	if s.loadedUsers = s.usersContent.Load(); s.loadedUsers != nil {
		users = cmp.Or(ParseStoredUsers(*s.loadedUsers), &Users{})
	} else if read, usersErr := s.directory.ReadUsers(); usersErr != nil {
		err = errors.Join(err, usersErr)
	} else {
		users = read
	}
	state := &State{Certificates: cmp.Or(certificates, previous.Certificates), Users: new(*users)} // A connection detects each new State by this pointer.
	if state.Certificates == nil {
		return err
	}
	state.Status = newStatus(state.Certificates, state.Users)
	state.Status.AreUsersUnconfirmed = hasExpired || state.Status.Users == ""
	if err != nil {
		state.Status.ReloadError = err.Error()
	}
	s.state.Store(state)
	return err
}

// ReloadFiles loads the files if they have changed, were invalid or have expired, and reports whether the Status changed.
// Only one goroutine may call it.
func (s *Store) ReloadFiles(logger *slog.Logger) (hasChanged bool) {
	previous, versions := s.GetState(), s.readVersions()
	hasEqualUsers := s.loadedUsers == s.usersContent.Load() && previous.Status.AreUsersUnconfirmed == (s.hasConfirmationExpired() || previous.Status.Users == "")
	if versions == s.versions && hasEqualUsers && previous.Status.ReloadError == "" && time.Now().Before(previous.Status.CertificateExpiry) {
		return false
	}
	s.versions = versions
	err := s.loadState(previous)
	status := s.GetState().Status
	// The text of an error can contain the current time, so it does not count as a change.
	if err != nil && previous.Status.ReloadError != "" {
		status.ReloadError = previous.Status.ReloadError
	}
	if status == previous.Status {
		return false
	}
	logger = logger.With("certificate", status.Certificate, "authorities", status.Authorities, "users", status.Users)
	switch {
	case err != nil:
		logger.Error("a security file is invalid, so its previous content stays in use", "error", err)
	case status.AreUsersUnconfirmed && previous.Status.AreUsersUnconfirmed:
		logger.Info("waiting for the majority of a shard to confirm the users")
	case status.AreUsersUnconfirmed:
		logger.Warn("admitting no user until the majority of a shard confirms this machine's configuration document")
	default:
		logger.Info("reloaded the security files")
	}
	return true
}

// WatchFiles reloads until ctx is done, and calls onChange after each change.
func (s *Store) WatchFiles(ctx context.Context, logger *slog.Logger, onChange func()) {
	ticker := time.NewTicker(ReloadInterval)
	defer ticker.Stop()
	var warningTime time.Time
	for {
		expiry := s.GetState().Status.CertificateExpiry
		if time.Until(expiry) < expiryWarningPeriod && time.Since(warningTime) >= expiryWarningInterval {
			warningTime = time.Now()
			logger.Warn("the machine's certificate must be renewed", "expiry", expiry)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.reloadRequests:
			ticker.Reset(ReloadInterval)
		}
		if s.ReloadFiles(logger) {
			onChange()
		}
	}
}
