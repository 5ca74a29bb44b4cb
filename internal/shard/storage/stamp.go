package storage

import (
	"errors"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// A restored copy is detected by three kinds of stamp, none of which a crash can alter:
//
//   - A program that creates files gives them new inode numbers or birth times.
//   - One that overwrites every file in place moves the change time of the stamp file, which
//     this package never modifies.
//   - One that overwrites only modified files, and restores their modification times, leaves a
//     segment whose change time differs from its modification time. A write sets both alike.
//
// The first kind suffices if a seal or the boot record names the last batch. Device numbers are not part of
// any stamp, because they may change in a reboot.
var errCopied = errors.New("the data directory is a restored copy, or its file attributes were changed after an unclean stop")

// IsRestoredCopy reports whether the last recovery that this store began was caused by a restored copy
// or a change of file attributes.
func (s *Store) IsRestoredCopy() bool { return s.manifest.Load().isRestoredCopy }

type inodeStamp struct {
	inode     uint64
	birthTime int64
}

func getInodeStamp(attributes vfs.Attributes) inodeStamp {
	return inodeStamp{inode: attributes.Inode, birthTime: attributes.BirthTime}
}

func appendInodeStamp(buffer []byte, stamp inodeStamp) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, stamp.inode), stamp.birthTime)
}

func readInodeStamp(fields *wire.Reader) inodeStamp {
	return inodeStamp{inode: fields.ReadUint(), birthTime: int64(fields.ReadUint())}
}

// matchesFile compares only the inode number if an earlier release recorded nothing else.
func (s inodeStamp) matchesFile(attributes vfs.Attributes) bool {
	return s.inode == attributes.Inode && (s.birthTime == 0 || s.birthTime == attributes.BirthTime)
}

func (s *Store) statFile(name string) (vfs.Attributes, error) {
	file, attributes, err := openWithAttributes(s.directory, name)
	if err != nil {
		return vfs.Attributes{}, err
	}
	return attributes, file.Close()
}

func checkInodeStamp(name string, expected inodeStamp, attributes vfs.Attributes) error {
	if !expected.matchesFile(attributes) {
		return fmt.Errorf("%w: %s has another inode number or birth time", errCopied, name)
	}
	return nil
}

// createStampFile returns the change time of a new stamp file. The caller syncs the directory.
func (s *Store) createStampFile() (int64, error) {
	file, err := s.directory.Create(stampName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := writeHeaderStream(file, appendFileHeader(nil, stampMagic, s.options.Identity)); err != nil {
		return 0, err
	}
	if err := file.Sync(); err != nil {
		return 0, err
	}
	attributes, err := file.Stat()
	return attributes.ChangeTime, err
}

// checkStamps verifies the stamp file, and the existence, size and stamp of each listed segment.
func (s *Store) checkStamps(m *manifest) error {
	attributes, err := s.readHeaderStream(stampName, stampMagic, math.MaxInt64, func(*wire.Reader) {})
	if err != nil {
		return err
	}
	if attributes.ChangeTime != m.stampChangeTime && !s.isLogEndKnown {
		return fmt.Errorf("%w: %s has another change time", errCopied, stampName)
	}
	for _, record := range m.segments {
		if err := s.checkSegmentStamp(record); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) checkSegmentStamp(record segmentRecord) error {
	name := record.getName()
	attributes, err := s.statFile(name)
	if err != nil {
		return err
	}
	if err := checkSegmentSize(record, attributes.Size); err != nil {
		return err
	}
	if attributes.ChangeTime != attributes.ModifyTime && !s.isLogEndKnown {
		return fmt.Errorf("%w: the change time of %s differs from its modification time", errCopied, name)
	}
	return checkInodeStamp(name, record.stamp, attributes)
}
