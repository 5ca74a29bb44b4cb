package vfs

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
)

// maxEarlierLockCount covers starts that fail before their release has reached the peers.
const maxEarlierLockCount = 16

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
	path, err := GetVolatilePath(fmt.Sprintf("%d-%d", device, inode))
	if err != nil {
		return history
	}
	const tokenSize = len(LockToken{})
	data, _ := os.ReadFile(path)
	data = data[:min(len(data)/tokenSize, maxEarlierLockCount)*tokenSize]
	for token := range slices.Chunk(data, tokenSize) {
		history.earlier = append(history.earlier, LockToken(token))
	}
	_ = os.WriteFile(path, slices.Concat(history.current[:], data), 0o600)
	return history
}
