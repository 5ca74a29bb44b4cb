package hints

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	formatVersion = 2
	minEntrySize  = 4
	maxHintCount  = 2 * slot.Count
)

type entry struct {
	index int
	hint  Hint
}

// message is encoded as the format version, isRetry, the entry count, and the index, leader, version
// and data of each entry. Numbers are varints.
type message struct {
	// isRetry asks the receiver to send its own hints for the same shards, even if it did so before.
	isRetry bool
	entries []entry
}

func appendMessage(buffer []byte, source *message) []byte {
	buffer = wire.AppendUint(buffer, formatVersion)
	buffer = wire.AppendBool(buffer, source.isRetry)
	buffer = wire.AppendUint(buffer, len(source.entries))
	for _, item := range source.entries {
		buffer = wire.AppendUint(buffer, item.index)
		buffer = wire.AppendUint(buffer, item.hint.Leader)
		buffer = wire.AppendUint(buffer, item.hint.Version)
		buffer = wire.AppendBytes(buffer, item.hint.Data)
	}
	return buffer
}

func decodeMessage(payload []byte, hintCount int, target *message) error {
	reader := wire.NewReader(payload)
	if version := reader.ReadUint(); version != formatVersion {
		reader.Fail("format version is %d, expected %d", version, formatVersion)
	}
	target.isRetry = reader.ReadBool()
	target.entries = target.entries[:0]
	for range reader.ReadCount(minEntrySize) {
		index := int(reader.ReadBounded(uint64(hintCount - 1)))
		leader := raft.ReadNodeID(&reader)
		target.entries = append(target.entries, entry{index, Hint{leader, Version(reader.ReadUint()), string(reader.ReadBytes())}})
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode leader hints: %w", err)
	}
	return nil
}

// DecodeHints returns the hints in the payload of a Gossip, by shard.
func DecodeHints(payload []byte, initialShardCount int) (map[int]Hint, error) {
	var decoded message
	if err := decodeMessage(payload, maxHintCount, &decoded); err != nil {
		return nil, err
	}
	hints := map[int]Hint{}
	for _, item := range decoded.entries {
		if item.index < initialShardCount {
			hints[item.index] = item.hint
		} else if item.index >= 2*initialShardCount && item.index%2 == 0 {
			hints[item.index/2] = item.hint
		}
	}
	return hints, nil
}

// EncodeHint returns a payload with the hint of shard, or without entries if there is none.
func (t *Table) EncodeHint(shard int) []byte {
	hint := t.GetHint(shard)
	if hint.Leader == raft.None {
		return appendMessage(nil, &message{})
	}
	return appendMessage(nil, &message{entries: []entry{{t.getHintIndex(shard), hint}}})
}
