package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const truncatedNameFormat = truncatedPrefix + "%d-%d.txt"

// ParseTruncatedName returns the argument first of the SaveTruncated that has created the file name.
func ParseTruncatedName(name string) (first raft.Position, isValid bool) {
	_, err := fmt.Sscanf(name, truncatedNameFormat, &first.Index, &first.Term)
	return first, err == nil && name == fmt.Sprintf(truncatedNameFormat, first.Index, first.Term)
}

// MayHaveLostCommit reports whether entry was in the log when a power loss may have erased the knowledge of its commit.
func (s *Store) MayHaveLostCommit(entry *raft.Entry) bool {
	return entry.Index <= s.uncertainEnd.Index && entry.Term <= s.uncertainEnd.Term
}

// SaveTruncated durably stores text, which describes the entries from first onward, and returns the name of the file. It blocks.
func (s *Store) SaveTruncated(first raft.Position, text []byte) (name string, err error) {
	name = fmt.Sprintf(truncatedNameFormat, first.Index, first.Term)
	blocks := vfs.AllocateBlocks(vfs.RoundUpToBlock(len(text)))
	copy(blocks[copy(blocks, text):], bytes.Repeat([]byte{' '}, vfs.BlockSize))
	blocks[len(blocks)-1] = '\n'
	return name, s.runUnlessClosed(func() error {
		file, err := s.directory.Create(name)
		if err != nil {
			return err
		}
		if err = file.WriteAt(blocks, 0); err == nil {
			err = s.directory.Sync(file)
		}
		return errors.Join(err, file.Close(), s.scanTruncatedFiles())
	})
}

// ListTruncatedFiles returns the files of SaveTruncated that the operator had not deleted at the last VerifyFiles.
func (s *Store) ListTruncatedFiles() []string {
	if names := s.truncatedFiles.Load(); names != nil {
		return *names
	}
	return nil
}

func (s *Store) refreshTruncatedFiles() error {
	if len(s.ListTruncatedFiles()) == 0 {
		return nil
	}
	return s.scanTruncatedFiles()
}

func (s *Store) scanTruncatedFiles() error {
	names, err := s.directory.List()
	if err == nil {
		s.setTruncatedFiles(names)
	}
	return err
}

func (s *Store) setTruncatedFiles(names []string) {
	s.truncatedFiles.Store(new(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, truncatedPrefix) })))
}
