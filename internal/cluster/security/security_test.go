package security_test

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

const clusterID = "blue"

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// writeFile changes the inode, because the change time of a file has the resolution of a kernel tick.
func writeFile(t *testing.T, path string, data []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path+".new", data, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func TestUserLifecycle(t *testing.T) {
	directory := securitytest.CreateDirectory(t, clusterID)
	readSecret := func() string {
		secret, err := credentials.ReadSecret(directory.GetSecretFile("app"))
		require.NoError(t, err)
		return secret
	}
	expectRole := func(expected security.Role, user, secret string) {
		t.Helper()
		users, err := directory.ReadUsers()
		require.NoError(t, err)
		if actual := users.FindRole(user, security.HashSecret([]byte(secret))); actual != expected {
			t.Errorf("expected %v, actual %v", expected, actual)
		}
	}
	require.NoError(t, directory.AddUser("app", security.RoleReadOnly))
	first := readSecret()
	assert.ErrorContains(t, directory.AddUser("app", security.RoleAdmin), "exists already")
	assert.ErrorContains(t, directory.AddUser("../app", security.RoleAdmin), "must be 1 to 64 letters")
	expectRole(security.RoleReadOnly, "app", readSecret())
	expectRole(security.RoleNone, "admin", first)
	expectRole(security.RoleNone, "app", "")
	if bytes.Contains(readFile(t, directory.GetUsersFile()), []byte(first)) {
		t.Error("expected only a hash in the users file, actual the secret")
	}

	require.NoError(t, directory.EditUsers(security.NewRoleChange("app", security.RoleReadWrite)))
	require.NoError(t, directory.EditUsers(directory.NewSecretRotation("app")))
	assert.ErrorContains(t, directory.EditUsers(directory.NewSecretRotation("app")), "revoke the previous one first")
	expectRole(security.RoleReadWrite, "app", first)
	require.NoError(t, directory.EditUsers(security.NewSecretRevocation("app")))
	expectRole(security.RoleNone, "app", first)
	expectRole(security.RoleReadWrite, "app", readSecret())

	assert.ErrorContains(t, directory.EditUsers(security.NewUserRemoval("admin")), "at least one user must have the role admin")
	require.NoError(t, directory.EditUsers(security.NewUserRemoval("app")))
	expectRole(security.RoleNone, "app", readSecret())
	assert.ErrorContains(t, directory.EditUsers(security.NewUserRemoval("app")), "does not exist")
}

func TestPrivateFilesAreReadableOnlyByOwner(t *testing.T) {
	directory := securitytest.CreateDirectory(t, clusterID, "m1")
	for _, path := range []string{directory.GetSignerFile(), directory.GetMachineFile("m1"), directory.GetUsersFile(), directory.GetSecretFile("admin")} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if expected, actual := os.FileMode(0o600), info.Mode(); actual != expected {
			t.Errorf("%s: expected mode %v, actual %v", path, expected, actual)
		}
	}
}

func TestIssueNeverReplacesAuthority(t *testing.T) {
	directory := securitytest.CreateDirectory(t, clusterID, "m1")
	machines := []security.Machine{{Name: "m1", Host: securitytest.Host}, {Name: "m2", Host: "db2.test"}}
	options := security.IssueOptions{ClusterID: clusterID, Machines: machines, Validity: time.Hour}
	if actual, err := directory.IssueCertificates(options); err != nil || len(actual) != 1 || actual[0] != directory.GetMachineFile("m2") {
		t.Errorf("expected only the file of m2, actual %v and %v", actual, err)
	}
	require.NoError(t, directory.AddAuthority(clusterID))
	assert.ErrorContains(t, directory.RemoveOldAuthorities(clusterID, machines), "renew the certificates first")
	_, err := directory.IssueCertificates(security.IssueOptions{ClusterID: "green"})
	assert.ErrorContains(t, err, `is the authority of cluster "blue"`)
	require.NoError(t, os.Remove(directory.GetSignerFile()))
	_, err = directory.IssueCertificates(options)
	assert.ErrorContains(t, err, "only the host with the authority's key")
}

func TestReloadKeepsPreviousContentOfInvalidFile(t *testing.T) {
	directory := securitytest.CreateDirectory(t, clusterID, "m1", "m2")
	machineFile, authorityFile, usersFile := directory.GetMachineFile("m1"), directory.GetAuthorityFile(), directory.GetUsersFile()
	require.NoError(t, directory.AddUser("app", security.RoleReadOnly))
	valid, authority, users := readFile(t, machineFile), readFile(t, authorityFile), readFile(t, usersFile)
	securitytest.RenewCertificates(t, directory, clusterID, -time.Hour, "m1")
	expired := readFile(t, machineFile)
	_, err := directory.IssueCertificates(security.IssueOptions{ClusterID: clusterID, Machines: []security.Machine{{Name: "m1", Host: "db1.test"}}, Validity: time.Hour, IsRenewal: true})
	require.NoError(t, err)
	otherHost := readFile(t, machineFile)
	writeFile(t, machineFile, valid)
	store := securitytest.OpenStore(t, directory, clusterID, "m1")
	expectedStatus := store.GetState().Status
	for _, test := range []struct {
		expected, path string
		content        []byte
	}{
		{"has expired", machineFile, expired},
		{"cannot validate certificate for 127.0.0.1", machineFile, otherHost},
		{`belongs to machine \"m2\"`, machineFile, readFile(t, directory.GetMachineFile("m2"))},
		{`belongs to cluster \"green\"`, machineFile, readFile(t, securitytest.CreateDirectory(t, "green", "m1").GetMachineFile("m1"))},
		{"unknown authority", machineFile, readFile(t, securitytest.CreateDirectory(t, clusterID, "m1").GetMachineFile("m1"))},
		{"private key", machineFile, valid[:len(valid)-50]},
		{"no PEM certificate", authorityFile, nil},
		{"only 1 of 2 PEM blocks", authorityFile, append(bytes.Clone(authority), authority[:200]...)},
		{"exceeds the limit", authorityFile, make([]byte, credentials.MaxFileSize+1)},
		{"user_count is 2", usersFile, users[:bytes.LastIndex(users, []byte("[[user]]"))]},
		{"line 1 has invalid syntax", usersFile, []byte("PASTED SECRET\n")},
		{`role \"root\" must be`, usersFile, bytes.Replace(users, []byte("read-only"), []byte("root"), 1)},
	} {
		var log bytes.Buffer
		logger, original := slog.New(slog.NewTextHandler(&log, nil)), readFile(t, test.path)
		writeFile(t, test.path, test.content)
		store.ReloadFiles(logger)
		store.ReloadFiles(logger)
		if actual := log.String(); strings.Count(actual, "\n") != 1 || !strings.Contains(actual, test.expected) || strings.Contains(actual, "PASTED") {
			t.Errorf("expected one log line with %q, actual %s", test.expected, actual)
		}
		actual := store.GetState().Status
		hasError := actual.ReloadError != ""
		if actual.ReloadError = ""; !hasError || actual != expectedStatus {
			t.Errorf("%s: expected an error and %+v, actual %+v", test.expected, expectedStatus, store.GetState().Status)
		}
		// The same content, as an editor on Windows saves it.
		writeFile(t, test.path, append([]byte("\ufeff"), bytes.ReplaceAll(bytes.ReplaceAll(bytes.TrimPrefix(original, []byte("\ufeff")), []byte("\r"), nil), []byte("\n"), []byte("\r\n"))...))
		if store.ReloadFiles(logger); store.GetState().Status != expectedStatus {
			t.Errorf("%s: expected %+v after the repair, actual %+v", test.expected, expectedStatus, store.GetState().Status)
		}
	}
}

func FuzzParseUsers(f *testing.F) {
	f.Add(readFile(f, securitytest.CreateDirectory(f, clusterID).GetUsersFile()))
	f.Fuzz(func(t *testing.T, data []byte) {
		users, err := security.ParseUsers(data)
		if err != nil {
			return
		}
		expected := users.Format()
		if actual, err := security.ParseUsers(expected); err != nil || !bytes.Equal(actual.Format(), expected) {
			t.Errorf("expected a round trip of %s, actual error %v", expected, err)
		}
	})
}

func BenchmarkFindRole(b *testing.B) {
	users, err := securitytest.CreateDirectory(b, clusterID).ReadUsers()
	require.NoError(b, err)
	secret := bytes.Repeat([]byte("A"), 26)
	for b.Loop() {
		users.FindRole(security.DefaultUser, security.HashSecret(secret))
	}
}
