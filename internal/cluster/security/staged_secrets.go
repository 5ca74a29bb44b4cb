package security

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// stagedSecretSuffix follows the name of the secret file. The hash comes next, so that no command overwrites the secret of another.
const stagedSecretSuffix = ".unconfirmed-"

func (d Directory) getStagedSecretFile(name string, hash SecretHash) string {
	return fmt.Sprintf("%s%s%x", d.GetSecretFile(name), stagedSecretSuffix, hash[:8])
}

// generateSecret leaves the secret file unchanged, because the hash may never be stored.
func (d Directory) generateSecret(name string) (SecretHash, error) {
	secret := rand.Text()
	hash := HashSecret([]byte(secret))
	return hash, vfs.ReplaceFile(d.getStagedSecretFile(name, hash), []byte(secret+"\n"), privateFileMode)
}

// InstallSecrets writes the secret file of each user whose newest secret is staged, and returns those files. users must have been stored.
func (d Directory) InstallSecrets(users *Users) (paths []string, err error) {
	err = d.runLocked(func() (err error) {
		paths, err = d.installSecrets(users)
		return err
	})
	return paths, err
}

func (d Directory) installSecrets(users *Users) (paths []string, err error) {
	for _, user := range users.ListUsers() {
		stagedFile := d.getStagedSecretFile(user.Name, user.SecretHashes[0])
		secret, err := os.ReadFile(stagedFile)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = vfs.ReplaceFile(d.GetSecretFile(user.Name), secret, privateFileMode)
		}
		if err == nil {
			d.removeOlderStagedSecrets(user.Name, stagedFile)
			err = os.Remove(stagedFile)
		}
		if err != nil {
			return paths, err
		}
		paths = append(paths, d.GetSecretFile(user.Name))
	}
	return paths, nil
}

// removeOlderStagedSecrets removes the secrets of commands that began before that of installedFile, and so can no longer
// store them. It ignores errors, because no user has such a secret as its newest.
func (d Directory) removeOlderStagedSecrets(name, installedFile string) {
	installed, err := os.Stat(installedFile)
	if err != nil {
		return
	}
	pattern := filepath.Base(d.GetSecretFile(name)) + stagedSecretSuffix + "????????????????"
	fileNames, _ := fs.Glob(os.DirFS(string(d)), pattern) // checkName admits no character of a pattern.
	for _, fileName := range fileNames {
		if info, err := os.Stat(d.joinPath(fileName)); err == nil && info.ModTime().Before(installed.ModTime()) {
			_ = os.Remove(d.joinPath(fileName))
		}
	}
}
