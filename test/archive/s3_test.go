package archive_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startS3Server runs MinIO on loopback, with the bucket "backups".
func startS3Server(t *testing.T) objectstore.S3Options {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH; .ci/run installs it")
	}
	address, secret := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1)), rand.Text()
	command := exec.Command("minio", "server", "--quiet", "--address", address, t.TempDir())
	command.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=" + secret, "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	}
	server, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	t.Cleanup(server.Kill)
	service, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("tester", secret, "")})
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error { return service.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	return objectstore.S3Options{
		Endpoint: "http://" + address, CredentialsFile: writeTemporaryFile(t, "[default]\naws_access_key_id = tester\naws_secret_access_key = "+secret+"\n"),
	}
}

func TestEncryptedArchiveInS3SurvivesTheCluster(t *testing.T) {
	t.Parallel()
	options := startS3Server(t)
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	destroyAndRestore(t, 3, []string{"--archive", "s3://backups/cards", "--s3-endpoint", options.Endpoint, "--s3-credentials-file", options.CredentialsFile},
		[]string{"--recipients-file", writeTemporaryFile(t, identity.Recipient().String()+"\r\n")}, []string{"--decryption-key-file", writeTemporaryFile(t, identity.String())})
}

func checkStoreContract(t *testing.T, location string, options objectstore.S3Options) {
	store, err := objectstore.OpenStore(location, options)
	require.NoError(t, err)
	for name, size := range map[string]int64{"d/1": 4, "d/2": -1, "d/3": 4, "d/4": 4, "e/5": 4} {
		require.NoError(t, store.CreateObject(t.Context(), name, strings.NewReader("data"), size))
	}
	require.ErrorIs(t, store.CreateObject(t.Context(), "d/1", strings.NewReader("else"), 4), fs.ErrExist)
	for range 2 {
		require.NoError(t, store.DeleteObject(t.Context(), "d/3"))
	}
	_, err = store.OpenObject(t.Context(), "d/3")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorIs(t, store.CheckObject(t.Context(), "d/3"), fs.ErrNotExist)
	require.NoError(t, store.CheckObject(t.Context(), "d/4"))
	actual, err := store.ListObjects(t.Context(), "d", "d/1")
	require.NoError(t, err)
	require.Equal(t, []string{"d/2", "d/4"}, actual)
	require.NoError(t, objectstore.ProbeExclusiveCreation(t.Context(), store))

	expected := strings.Repeat("0123456789", 1_700_000) // Two parts.
	require.NoError(t, store.CreateObject(t.Context(), "e/6", strings.NewReader(expected), -1))
	require.ErrorIs(t, store.CreateObject(t.Context(), "e/6", strings.NewReader("else"), -1), fs.ErrExist)
	input, err := store.OpenObject(t.Context(), "e/6")
	require.NoError(t, err)
	defer input.Close()
	content, err := io.ReadAll(input)
	require.NoError(t, err)
	require.True(t, expected == string(content), "the object has %d bytes", len(content))
}

func TestStoresKeepOneContract(t *testing.T) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) { checkStoreContract(t, filepath.Join(t.TempDir(), "a/b"), objectstore.S3Options{}) })
	t.Run("s3", func(t *testing.T) {
		options := startS3Server(t)
		checkStoreContract(t, "s3://backups", options)
		checkStoreContract(t, "s3://backups/a/b/", options)
	})
}
