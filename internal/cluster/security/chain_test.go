package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

var chainOptions = IssueOptions{ClusterID: "blue", Machines: []Machine{{Name: "m1", Host: "127.0.0.1"}}, Validity: DefaultValidity}

func createDirectory(t *testing.T) (Directory, *Store) {
	directory := Directory(t.TempDir())
	_, err := directory.IssueCertificates(chainOptions)
	require.NoError(t, err)
	store, err := OpenStore(directory, chainOptions.ClusterID, chainOptions.Machines[0])
	require.NoError(t, err)
	return directory, store
}

// createChain gives m1 a leaf below an intermediate. The result reissues only that intermediate, with the same key.
func createChain(t *testing.T, directory Directory) (writeIntermediate func(validity time.Duration)) {
	createPair := func(template *x509.Certificate, signer *tls.Certificate) (tls.Certificate, []byte) {
		template.MaxPathLenZero = false
		data, _, err := createKeyPair(template, signer)
		require.NoError(t, err)
		pair, err := tls.X509KeyPair(data, data)
		require.NoError(t, err)
		return pair, data
	}
	template := newAuthorityTemplate(chainOptions.ClusterID)
	root, _ := createPair(newAuthorityTemplate(chainOptions.ClusterID), nil)
	intermediate, _ := createPair(template, &root)
	_, leafData := createPair(newMachineTemplate(chainOptions, chainOptions.Machines[0]), &intermediate)
	require.NoError(t, directory.writeAuthorities(root.Leaf))
	return func(validity time.Duration) {
		template.NotAfter = time.Now().Add(validity)
		encoded, err := x509.CreateCertificate(rand.Reader, template, root.Leaf, intermediate.Leaf.PublicKey, root.PrivateKey)
		require.NoError(t, err)
		require.NoError(t, vfs.ReplaceFile(directory.GetMachineFile("m1"), append(leafData, encodePEM("CERTIFICATE", encoded)...), privateFileMode))
	}
}

func TestStoreFollowsTheWholeChain(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for name, check := range map[string]func(*testing.T, *Store, func(time.Duration)){
		"renewed intermediate": func(t *testing.T, store *Store, writeIntermediate func(time.Duration)) {
			writeIntermediate(DefaultValidity)
			require.Contains(t, store.directory.DescribeDifference("m1", store.GetState().Status), "differs")
			require.True(t, store.ReloadFiles(logger))
		},
		"expiring intermediate": func(t *testing.T, store *Store, _ func(time.Duration)) {
			require.Equal(t, time.Hour, time.Until(store.GetState().Status.CertificateExpiry))
			time.Sleep(2 * time.Hour)
			store.ReloadFiles(logger)
			require.Contains(t, store.GetState().Status.ReloadError, "expired")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, store := createDirectory(t)
				writeIntermediate := createChain(t, directory)
				writeIntermediate(time.Hour)
				require.True(t, store.ReloadFiles(logger))
				check(t, store, writeIntermediate)
			})
		})
	}
}

func TestInvalidLocalFileIsADifference(t *testing.T) {
	directory, store := createDirectory(t)
	for _, path := range []string{directory.GetMachineFile("m1"), directory.GetAuthorityFile()} {
		require.NoError(t, os.Truncate(path, 40))
		require.Contains(t, directory.DescribeDifference("m1", store.GetState().Status), path)
		require.NoError(t, os.Remove(path))
		require.Empty(t, directory.DescribeDifference("m1", store.GetState().Status))
	}
}

func TestMachineSourceKeepsValidCertificate(t *testing.T) {
	directory, _ := createDirectory(t)
	source := directory.GetMachineSource(chainOptions.ClusterID, "m1")
	expected, err := source()
	require.NoError(t, err)
	require.NoError(t, os.Truncate(directory.GetMachineFile("m1"), 40))
	actual, err := source()
	require.NoError(t, err)
	require.Equal(t, expected.TLS.Certificates, actual.TLS.Certificates)
}

func TestExistingCertificateForAnotherHostIsAnError(t *testing.T) {
	directory, _ := createDirectory(t)
	options := chainOptions
	options.Machines = []Machine{{Name: "m1", Host: "127.0.0.5"}}
	_, err := directory.IssueCertificates(options)
	require.ErrorContains(t, err, "valid for 127.0.0.1, not 127.0.0.5")
}
