// Package identityfile stores an identity.Machine outside the data volume. All nodes of the machine share the file.
package identityfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// DirectoryVariable is the environment variable that names the directory of the identity files.
	DirectoryVariable = "LEASEKV_IDENTITY_DIR"
	// NoDirectory as that directory means that the machine has no identity file.
	NoDirectory = "none"

	formatVersion = 1
)

type content struct {
	FormatVersion int `json:"format_version"`
	identity.Machine
}

// Path is the location of an identity file.
type Path string

// GetPath returns the file of a machine in directory, or in the user's state directory if that is empty.
func GetPath(directory, clusterID, machineName string) (Path, error) {
	if directory == "" {
		stateDirectory := os.Getenv("XDG_STATE_HOME")
		homeDirectory, err := os.UserHomeDir()
		if stateDirectory == "" && err != nil {
			return "", err
		}
		directory = filepath.Join(cmp.Or(stateDirectory, filepath.Join(homeDirectory, ".local", "state")), "leasekv")
	}
	path, err := filepath.Abs(filepath.Join(directory, clusterID+"@"+machineName+".json"))
	return Path(path), err
}

// GetDirectory returns the directory that contains the file.
func (p Path) GetDirectory() string { return filepath.Dir(string(p)) }

func (p Path) getLockPath() string { return string(p) + ".lock" }

// AcquireUse creates the directory, and makes RemoveFile fail until the result is closed.
func (p Path) AcquireUse() (*os.File, error) {
	if err := vfs.CreateDirectory(p.GetDirectory()); err != nil {
		return nil, err
	}
	return lockFile(p.getLockPath(), os.O_RDWR|os.O_CREATE, unix.LOCK_SH)
}

func (p Path) getIncarnationLockPath() string { return string(p) + ".incarnation.lock" }

// HoldIncarnation makes UpdateMachine refuse another incarnation until the result is closed.
func (p Path) HoldIncarnation() (*os.File, error) {
	return lockFile(p.getIncarnationLockPath(), os.O_RDWR|os.O_CREATE, unix.LOCK_SH)
}

// checkIncarnationUnused keeps a restore beside a running cluster of the same name from suspending that one.
func (p Path) checkIncarnationUnused() error {
	lock, err := lockFile(p.getIncarnationLockPath(), os.O_RDWR|os.O_CREATE, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("a running node still has the incarnation of %s: stop it, or give the second cluster another cluster_id or --identity-dir", p)
	} else if err != nil {
		return err
	}
	return lock.Close()
}

func lockFile(path string, flags, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// LoadMachine returns the zero value if the file does not exist.
func (p Path) LoadMachine() (identity.Machine, error) {
	data, err := os.ReadFile(string(p))
	if errors.Is(err, fs.ErrNotExist) {
		return identity.Machine{}, nil
	}
	var stored content
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err == nil && stored.FormatVersion != formatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", stored.FormatVersion, formatVersion)
	}
	if err != nil {
		return identity.Machine{}, fmt.Errorf("identity file %s: %w; if the data directories are the current ones, run leasekv machine reset", p, err)
	}
	return stored.Machine, nil
}

// UpdateMachine durably stores the result of update, and returns it. It excludes concurrent updates by other processes.
func (p Path) UpdateMachine(update func(identity.Machine) (identity.Machine, error)) (identity.Machine, error) {
	lock, err := lockFile(p.GetDirectory(), os.O_RDONLY, unix.LOCK_EX)
	if err != nil {
		return identity.Machine{}, err
	}
	defer lock.Close()
	stored, err := p.LoadMachine()
	if err != nil {
		return stored, err
	}
	next, err := update(stored)
	if err != nil || reflect.DeepEqual(next, stored) {
		return stored, err
	}
	if stored.Incarnation != 0 && next.Incarnation != stored.Incarnation {
		if err := p.checkIncarnationUnused(); err != nil {
			return stored, err
		}
	}
	data, err := json.MarshalIndent(content{formatVersion, next}, "", "  ")
	if err != nil {
		return stored, err
	}
	return next, vfs.ReplaceFile(string(p), append(data, '\n'), 0o600)
}

// RemoveFile also removes the recorded log ends. It fails while a node of the machine runs. A missing file is no error.
func (p Path) RemoveFile() error {
	lock, err := lockFile(p.getLockPath(), os.O_RDWR, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("a running node uses %s: stop the machine first", p)
	} else if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(p.GetLogEndDirectory()); err != nil {
		return err
	}
	if err := os.Remove(string(p)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.SyncDirectory(p.GetDirectory())
}
