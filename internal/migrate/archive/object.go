package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"filippo.io/age"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// An object is objectMagic; the version, the header's size and the header's CRC-32, as little-endian uint32s;
// the header; the payload; and the SHA-256 digest of all preceding bytes.
const (
	objectMagic   = "leasekv archive\n"
	formatVersion = 1

	maxHeaderSize  = 4 << 20
	maxSegmentSize = 256 << 20
	readBufferSize = 64 << 10
)

var errChecksum = errors.New("the object is damaged: its checksum does not match its contents")

type objectPrefix struct {
	Magic                               [len(objectMagic)]byte
	Version, HeaderSize, HeaderChecksum uint32
}

// writeObject encrypts payload if there are recipients.
func writeObject(output io.Writer, h header, payload io.Reader, recipients []age.Recipient) error {
	h.isEncrypted = len(recipients) > 0
	fields, digest := headerFields.AppendFields(nil, &h), sha256.New()
	hashed := io.MultiWriter(output, digest)
	prefix := objectPrefix{[len(objectMagic)]byte([]byte(objectMagic)), formatVersion, uint32(len(fields)), crc32.ChecksumIEEE(fields)}
	err := binary.Write(hashed, binary.LittleEndian, prefix)
	if err == nil && h.isEncrypted {
		payload, err = age.EncryptReader(payload, recipients...)
	}
	if err == nil {
		_, err = io.Copy(hashed, io.MultiReader(bytes.NewReader(fields), payload))
	}
	if err == nil {
		_, err = output.Write(digest.Sum(nil))
	}
	return err
}

// digestReader withholds the digest at the end of input, and returns io.EOF only if that matches.
type digestReader struct {
	input  *bufio.Reader
	digest hash.Hash
}

func (r *digestReader) Read(output []byte) (int, error) {
	if rest, err := r.input.Peek(sha256.Size + 1); errors.Is(err, io.EOF) && !bytes.Equal(rest, r.digest.Sum(nil)) {
		return 0, errChecksum
	} else if err != nil {
		return 0, err
	}
	size, err := r.input.Read(output[:min(len(output), r.input.Buffered()-sha256.Size)])
	r.digest.Write(output[:size])
	return size, err
}

// readHeader also returns the payload as it is stored. That is verified only once it has returned io.EOF.
func readHeader(input io.Reader) (*header, io.Reader, error) {
	input = &digestReader{input: bufio.NewReaderSize(input, readBufferSize), digest: sha256.New()}
	var prefix objectPrefix
	switch err := binary.Read(input, binary.LittleEndian, &prefix); {
	case err != nil:
		return nil, nil, err
	case string(prefix.Magic[:]) != objectMagic || prefix.HeaderSize > maxHeaderSize:
		return nil, nil, errors.New("the object is damaged, or is no part of a leasekv archive")
	case prefix.Version != formatVersion:
		return nil, nil, fmt.Errorf("archive format %d is not the supported format %d", prefix.Version, formatVersion)
	}
	fields := make([]byte, prefix.HeaderSize)
	if _, err := io.ReadFull(input, fields); err != nil {
		return nil, nil, err
	}
	if crc32.ChecksumIEEE(fields) != prefix.HeaderChecksum {
		return nil, nil, errChecksum
	}
	h, reader := &header{}, wire.NewReader(fields)
	headerFields.ReadFields(&reader, h)
	h.markKeysOfInit()
	return h, input, reader.Finish()
}

func (h *header) decryptPayload(stored io.Reader, identities []age.Identity) (io.Reader, error) {
	switch {
	case !h.isEncrypted:
		return stored, nil
	case len(identities) == 0:
		return nil, errors.New("the object is encrypted: pass its private key with --decryption-key-file")
	}
	return age.Decrypt(stored, identities...)
}

// readSections sets the records of each section of a segment.
func (h *header) readSections(stored io.Reader, identities []age.Identity) error {
	payload, err := h.decryptPayload(stored, identities)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(payload, maxSegmentSize))
	if err != nil {
		return err
	}
	reader := wire.NewReader(data)
	if len(data) == maxSegmentSize {
		reader.Fail("the payload reaches the limit of %d bytes", maxSegmentSize)
	}
	for index := range h.sections {
		h.sections[index].records = reader.ReadFixed(h.sections[index].size)
	}
	if err := reader.Finish(); err != nil || h.describesMoves {
		return err
	}
	return h.correctEvents()
}
