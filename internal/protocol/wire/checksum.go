package wire

import (
	"encoding/binary"
	"hash/crc32"
)

// Checksum is a CRC-32C.
type Checksum uint32

// ChecksumSize is the encoded size of a Checksum.
const ChecksumSize = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the checksum of data. Different values of initial give different results.
func ComputeChecksum(initial Checksum, data []byte) Checksum {
	return Checksum(crc32.Update(uint32(initial), castagnoliTable, data))
}

// AppendChecksum appends checksum in little-endian order.
func AppendChecksum(buffer []byte, checksum Checksum) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(checksum))
}

// ReadChecksum reads a value of AppendChecksum.
func (r *Reader) ReadChecksum() Checksum {
	if field := r.ReadFixed(ChecksumSize); field != nil {
		return Checksum(binary.LittleEndian.Uint32(field))
	}
	return 0
}
