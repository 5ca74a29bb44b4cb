// Package wire holds the binary encoding that the disk and peer formats share: unsigned
// varints, booleans and length-prefixed byte strings.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is the class of all decoding errors.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as an unsigned varint.
func AppendUint[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value and then value.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUint(buffer, len(value)), value...)
}

// Reader decodes values from a byte slice. After the first error every method returns a zero
// value, so a caller checks once, with Err or Finish.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Fail records an error, unless one is recorded already, and discards the unread bytes.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

// ReadUint reads an unsigned varint.
func (r *Reader) ReadUint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.Fail("truncated or oversized varint")
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadInt reads a value of binary.AppendVarint: a signed integer in zigzag encoding.
func (r *Reader) ReadInt() int64 {
	encoded := r.ReadUint()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

// ReadBounded reads an unsigned varint that must not exceed limit.
func (r *Reader) ReadBounded(limit uint64) uint64 {
	value := r.ReadUint()
	if value > limit {
		r.Fail("value %d exceeds limit %d", value, limit)
		return 0
	}
	return value
}

// ReadCount reads the length of a list whose elements occupy at least minElementSize bytes each.
func (r *Reader) ReadCount(minElementSize int) int {
	return int(r.ReadBounded(uint64(len(r.data) / minElementSize)))
}

// ReadBool reads a value of AppendBool.
func (r *Reader) ReadBool() bool { return r.ReadBounded(1) == 1 }

// ReadBytes reads a value of AppendBytes. The result aliases the input.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount(1)) }

// ReadFixed reads size bytes. The result aliases the input.
func (r *Reader) ReadFixed(size int) []byte {
	if size > len(r.data) {
		r.Fail("field of %d bytes exceeds the remaining %d", size, len(r.data))
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}
