package vfs

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// maxEarlierLockCount covers starts that fail before their release has reached the peers.
	maxEarlierLockCount = 16
)

// volatileDirectory holds files in the memory of the running kernel.
var volatileDirectory = "/dev/shm"

// lockHistory implements Directory.GetLockTokens. Clones of a virtual machine share a boot ID, so
// that alone does not prove that this kernel granted an earlier lock. A token in memory does, unless
// the clone was made while the token's process ran (journal/crash-release.md).
type lockHistory struct {
	current LockToken
	earlier []LockToken
}

func (h lockHistory) GetLockTokens() (LockToken, []LockToken) { return h.current, h.earlier }

// recordLock adds a token to the history of a directory that the caller has just locked. A history
// that cannot be read or written only proves less: a crashed leader's promises then expire by themselves.
func recordLock(device, inode uint64) (history lockHistory) {
	rand.Read(history.current[:])
	directory := filepath.Join(volatileDirectory, fmt.Sprintf("leasekv-%d", os.Geteuid()))
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || !ensurePrivateDirectory(directory) {
		return history
	}
	path := filepath.Join(directory, fmt.Sprintf("%s-%d-%d", strings.TrimSpace(string(bootID)), device, inode))
	const tokenSize = len(LockToken{})
	data, _ := os.ReadFile(path)
	data = data[:min(len(data)/tokenSize, maxEarlierLockCount)*tokenSize]
	for token := range slices.Chunk(data, tokenSize) {
		history.earlier = append(history.earlier, LockToken(token))
	}
	_ = os.WriteFile(path, slices.Concat(history.current[:], data), 0o600)
	return history
}

// ensurePrivateDirectory creates path if it is missing, and reports whether only this user can modify it.
func ensurePrivateDirectory(path string) bool {
	_ = os.Mkdir(path, 0o700)
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && info.Mode().Perm() == 0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
