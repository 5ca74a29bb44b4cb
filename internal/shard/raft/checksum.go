package raft

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// The leader computes an entry's checksum when it appends the entry. The checksum then accompanies the
// entry through every message and log file, so it also covers the copies between their own checksums.
// An entry from a file of version 2 gets its checksum when it enters this node's log.

// ErrEntryChecksum means that an entry has changed since its checksum was computed.
var ErrEntryChecksum = errors.New("checksum mismatch")

func (e *Entry) computeChecksum() wire.Checksum {
	// Each bit of these fields changes one bit of the initial value. A buffer for them would be heap-allocated.
	fields := uint64(e.Index) ^ bits.RotateLeft64(uint64(e.Term), 16) ^ bits.Reverse64(uint64(e.Time)) ^ uint64(e.Type)<<24
	return wire.ComputeChecksum(wire.Checksum(fields^fields>>32), e.Data)
}

// EnsureChecksum sets the checksum, unless the entry has one.
func (e *Entry) EnsureChecksum() {
	if e.Checksum == 0 {
		e.Checksum = e.computeChecksum()
	}
}

// VerifyChecksum returns ErrEntryChecksum if the entry, which must be from a log, is damaged.
func (e *Entry) VerifyChecksum() error {
	if actual := e.computeChecksum(); actual != e.Checksum && !defect.NoEntryChecksum {
		return fmt.Errorf("%w: log entry %d of term %d has checksum %#08x, expected %#08x", ErrEntryChecksum, e.Index, e.Term, actual, e.Checksum)
	}
	return nil
}

// AppendChecksums appends the checksums of entries.
func AppendChecksums(buffer []byte, entries []Entry) []byte {
	for i := range entries {
		buffer = wire.AppendChecksum(buffer, entries[i].Checksum)
	}
	return buffer
}

// ReadChecksums reads a value of AppendChecksums into entries, and fails reader if an entry is damaged.
func ReadChecksums(reader *wire.Reader, entries []Entry) {
	for i := range entries {
		if entries[i].Checksum = reader.ReadChecksum(); entries[i].Checksum == 0 {
			continue
		}
		if err := entries[i].VerifyChecksum(); err != nil {
			reader.Fail("%v", err)
		}
	}
}
