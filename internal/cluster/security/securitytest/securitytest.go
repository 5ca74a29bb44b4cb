// Package securitytest creates security files for tests.
package securitytest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// Host is the host of every machine.
const Host = "127.0.0.1"

// CreateDirectory returns a directory with a new authority, the default user and the named machines.
func CreateDirectory(t testing.TB, clusterID string, machineNames ...string) security.Directory {
	t.Helper()
	directory := security.Directory(t.TempDir())
	RenewCertificates(t, directory, clusterID, time.Hour, machineNames...)
	return directory
}

// RenewCertificates issues new certificates to the named machines. A negative validity makes them expired.
func RenewCertificates(t testing.TB, directory security.Directory, clusterID string, validity time.Duration, machineNames ...string) {
	t.Helper()
	options := security.IssueOptions{ClusterID: clusterID, Validity: validity, IsRenewal: true}
	for _, name := range machineNames {
		options.Machines = append(options.Machines, security.Machine{Name: name, Host: Host})
	}
	if _, err := directory.IssueCertificates(options); err != nil {
		t.Fatal(err)
	}
}

// OpenStore loads the files of the named machine, and admits the users of the users file.
func OpenStore(t testing.TB, directory security.Directory, clusterID, machineName string) *security.Store {
	t.Helper()
	store, err := security.OpenStore(directory, clusterID, security.Machine{Name: machineName, Host: Host})
	if err == nil {
		err = store.FollowUsersFile()
	}
	if err != nil {
		t.Fatal(err)
	}
	store.ConfirmUsers()
	store.ReloadFiles(slog.New(slog.DiscardHandler))
	return store
}
