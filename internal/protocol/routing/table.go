package routing

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// ErrInvalidSlotMap is the class of the errors of ParseTable.
var ErrInvalidSlotMap = errors.New("invalid slot map")

// Shard is one slot range and the nodes that hold it.
type Shard struct {
	FirstSlot, LastSlot int
	// Addresses lists the presumed leader first.
	Addresses []string
	// ProbeKey is a key in the slot range.
	ProbeKey string
}

// Table is an immutable map from keys to shards.
type Table struct {
	// Shards is ordered by slot, so its indexes are a leasekv cluster's shard numbers.
	Shards       []Shard
	shardIndexes [slot.Count]uint16
}

// ParseTable decodes the reply of senderAddress to CLUSTER SLOTS, which must cover each slot once.
func ParseTable(reply resp.Reply, senderAddress string) (*Table, error) {
	if reply.Kind == resp.KindError {
		return nil, fmt.Errorf("%w: the server replied %q", ErrInvalidSlotMap, reply.Bytes)
	}
	table := &Table{}
	for reply.Count > 0 {
		shard, err := parseShard(reply.PopElement(), senderAddress)
		if err != nil {
			return nil, err
		}
		table.Shards = append(table.Shards, shard)
	}
	slices.SortFunc(table.Shards, func(left, right Shard) int { return left.FirstSlot - right.FirstSlot })
	nextSlot := 0
	for index, shard := range table.Shards {
		if shard.FirstSlot != nextSlot {
			return nil, fmt.Errorf("%w: a range starts at slot %d, expected %d", ErrInvalidSlotMap, shard.FirstSlot, nextSlot)
		}
		for ; nextSlot <= shard.LastSlot; nextSlot++ {
			table.shardIndexes[nextSlot] = uint16(index)
		}
	}
	if nextSlot != slot.Count {
		return nil, fmt.Errorf("%w: no range covers slot %d", ErrInvalidSlotMap, nextSlot)
	}
	table.assignProbeKeys()
	return table, nil
}

func parseShard(entry resp.Reply, senderAddress string) (Shard, error) {
	first, last := entry.PopElement(), entry.PopElement()
	if first.Kind != resp.KindInteger || last.Kind != resp.KindInteger || entry.Count == 0 {
		return Shard{}, fmt.Errorf("%w: expected two slot numbers and at least one node in each entry", ErrInvalidSlotMap)
	}
	if first.Integer < 0 || first.Integer > last.Integer || last.Integer >= slot.Count {
		return Shard{}, fmt.Errorf("%w: range %d-%d is not within 0-%d", ErrInvalidSlotMap, first.Integer, last.Integer, slot.Count-1)
	}
	shard := Shard{FirstSlot: int(first.Integer), LastSlot: int(last.Integer)}
	for entry.Count > 0 && len(shard.Addresses) < maxMemberCount {
		node := entry.PopElement()
		host, port := node.PopElement(), node.PopElement()
		address, isValid := joinAddress(string(host.Bytes), port.Integer, senderAddress)
		if !isValid {
			return Shard{}, fmt.Errorf("%w: range %d-%d has the invalid host %q or port %d", ErrInvalidSlotMap, first.Integer, last.Integer, host.Bytes, port.Integer)
		}
		shard.Addresses = append(shard.Addresses, address)
	}
	return shard, nil
}

// assignProbeKeys ends because the generated keys reach every slot.
func (t *Table) assignProbeKeys() {
	const prefix = "leasekv-probe:"
	key := []byte(prefix)
	for number, missingCount := int64(0), len(t.Shards); missingCount > 0; number++ {
		key = strconv.AppendInt(key[:len(prefix)], number, 10)
		if shard := &t.Shards[t.FindShard(key)]; shard.ProbeKey == "" {
			shard.ProbeKey = string(key)
			missingCount--
		}
	}
}

// FindShard returns the index in Shards of the shard that holds key.
func (t *Table) FindShard(key []byte) int { return t.FindShardBySlot(slot.ComputeSlot(key)) }

// FindShardBySlot returns the index in Shards of the shard that holds slotNumber.
func (t *Table) FindShardBySlot(slotNumber int) int { return int(t.shardIndexes[slotNumber]) }

// HasSameRanges reports whether both tables divide the slots alike.
func (t *Table) HasSameRanges(other *Table) bool { return t.shardIndexes == other.shardIndexes }

// ListKeysOfOtherShards returns a key of each shard that node does not hold. clusterInfo is its reply to CLUSTER INFO.
func ListKeysOfOtherShards(node Identity, clusterInfo resp.Reply) (keys []string) {
	shardCount, err := strconv.Atoi(parseInfoFields(clusterInfo.Bytes)["cluster_size"])
	if err != nil || shardCount < 1 || shardCount > slot.Count {
		return nil
	}
	table := Table{Shards: make([]Shard, shardCount)}
	for slotNumber := range table.shardIndexes {
		table.shardIndexes[slotNumber] = uint16(slot.FindShard(slotNumber, shardCount))
	}
	table.assignProbeKeys()
	for index, shard := range table.Shards {
		if strconv.Itoa(index) != node.shard {
			keys = append(keys, shard.ProbeKey)
		}
	}
	return keys
}
