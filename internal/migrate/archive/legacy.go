package archive

import (
	"io"

	"filippo.io/age"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// The headers of release 0.4.0 ignore slot moves, so the payload corrects them.

func (h *header) canCorrect(identities []age.Identity) bool {
	return !h.describesMoves && (!h.isEncrypted || len(identities) > 0)
}

// correctEvents follows readSections.
func (h *header) correctEvents() error {
	for index := range h.sections {
		part := &h.sections[index]
		part.events = nil
		if err := part.visitRecords(part.addEvent); err != nil {
			return err
		}
	}
	return nil
}

// correctSlots reads the beginning of a base, and returns the rest of its decrypted payload.
func (h *header) correctSlots(stored io.Reader, identities []age.Identity) (rest io.Reader, err error) {
	if rest, err = h.decryptPayload(stored, identities); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, rest, int64(h.documentSize)); err != nil {
		return nil, err
	}
	firstChunk, err := readFirstChunk(rest)
	if err != nil {
		return nil, err
	}
	table, err := kv.FindSnapshotSlots(firstChunk)
	if len(table.Runs) > 0 {
		h.shardCount, h.slots = 0, table.ListSlots(kv.SlotServed)
	}
	return rest, err
}

func readFirstChunk(shardFile io.Reader) ([]byte, error) {
	reader, err := shardfile.NewReader(shardFile)
	if err != nil {
		return nil, err
	}
	return reader.ReadChunk()
}
