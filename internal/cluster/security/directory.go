// Package security creates, reads and reloads a cluster's certificates and users.
package security

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// Directory is the path of a security directory. Each host holds only the files that it needs:
//
//	ca.pem              the trusted authorities, the newest last (all hosts)
//	users.toml          roles and secret hashes (the host that runs init or adopt)
//	machine-<name>.pem  a machine's certificate and key, in one file so that one rename replaces both
//	<user>.secret       a user's secret (that user's hosts)
//	authority.pem       the certificate and key of the authority that signs (the issuing host)
//	operator.pem        a certificate that stands in for authority.pem as an admin (an operator's host)
type Directory string

const (
	// DefaultUser is the user that IssueCertificates creates, and that commands use unless UserVariable is set.
	DefaultUser = "admin"
	// UserVariable and SecretFileVariable name the environment variables that select an operator's identity.
	UserVariable       = "LEASEKV_USER"
	SecretFileVariable = "LEASEKV_SECRET_FILE"

	publicFileMode  = 0o644
	privateFileMode = 0o600
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// checkName makes sure that name is usable in a file name and a URI.
func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf(`%s name %.70q must be 1 to 64 letters, digits, ".", "_" or "-", starting with a letter or digit`, kind, name)
	}
	return nil
}

func (d Directory) joinPath(name string) string { return filepath.Join(string(d), name) }

// GetAuthorityFile returns the path of the trusted authorities.
func (d Directory) GetAuthorityFile() string { return d.joinPath("ca.pem") }

// GetSignerFile returns the path of the signing authority's certificate and key.
func (d Directory) GetSignerFile() string { return d.joinPath("authority.pem") }

// GetUsersFile returns the path of the users file.
func (d Directory) GetUsersFile() string { return d.joinPath("users.toml") }

// GetMachineFile returns the path of a machine's certificate and key.
func (d Directory) GetMachineFile(name string) string { return d.joinPath("machine-" + name + ".pem") }

// GetSecretFile returns the path to which the secret of user is written.
func (d Directory) GetSecretFile(user string) string { return d.joinPath(user + ".secret") }

// GetOperatorSource returns the credentials of the user that the environment selects.
func (d Directory) GetOperatorSource() credentials.Source {
	user := cmp.Or(os.Getenv(UserVariable), DefaultUser)
	return credentials.NewFileSource(d.GetAuthorityFile(), user, cmp.Or(os.Getenv(SecretFileVariable), d.GetSecretFile(user)))
}

// GetMachineSource returns the credentials of a machine, which are its newest valid certificate.
func (d Directory) GetMachineSource(clusterID, name string) credentials.Source {
	var mutex sync.Mutex
	openStore := sync.OnceValues(func() (*Store, error) { return OpenStore(d, clusterID, Machine{Name: name}) })
	return func() (credentials.Credentials, error) {
		store, err := openStore()
		if err != nil {
			return credentials.Credentials{}, err
		}
		// Concurrent requests do not queue for a check each.
		if mutex.TryLock() {
			store.ReloadFiles(slog.New(slog.DiscardHandler)) // The machine's nodes report an invalid file.
			mutex.Unlock()
		}
		return credentials.Credentials{TLS: store.GetState().Certificates.ClientPort}, nil
	}
}

// runLocked excludes other commands that modify the directory.
func (d Directory) runLocked(modify func() error) error {
	file, err := os.Open(string(d))
	if err != nil {
		return fmt.Errorf("security directory: %w", err)
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock security directory %s: %w", d, err)
	}
	return modify()
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
