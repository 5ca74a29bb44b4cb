package identityfile

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

const (
	recordVersion      = 1
	recordChecksumSize = 8
)

// EncodeRecord returns fields between a format version and a checksum.
func EncodeRecord(fields []byte) []byte {
	data := append([]byte{recordVersion}, fields...)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// DecodeRecord verifies a result of EncodeRecord, and returns the zero value with an error.
func DecodeRecord[Record any](data []byte, readFields func(*wire.Reader) Record) (zero Record, err error) {
	size := len(data) - recordChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxhash.Sum64(data[:size]) {
		return zero, errors.New("checksum mismatch")
	}
	reader := wire.NewReader(data[:size])
	if version := reader.ReadUint(); version != recordVersion {
		reader.Fail("format version is %d, expected %d", version, recordVersion)
	}
	record := readFields(&reader)
	if err := reader.Finish(); err != nil {
		return zero, err
	}
	return record, nil
}
