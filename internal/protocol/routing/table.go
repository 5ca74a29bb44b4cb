package routing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// ErrInvalidSlotMap is the class of the errors of ParseTable.
var ErrInvalidSlotMap = errors.New("invalid slot map")

// Shard is a shard that owns slots, and the nodes that hold it.
type Shard struct {
	// Number is the cluster's number of the shard. It identifies the shard across tables, unlike an index in Table.Shards.
	Number int
	Slots  slot.Set
	// Addresses lists the presumed leader first.
	Addresses []string
	// ProbeKey is a key in Slots.
	ProbeKey string
}

// Table is an immutable map from keys to shards.
type Table struct {
	// Shards is ordered by Number. It omits the shards without slots.
	Shards []Shard
	// indexes assigns each slot to an index in Shards.
	indexes *slot.Map
	claims  []slot.Claim
}

// slotRange is one entry of CLUSTER SLOTS.
type slotRange struct {
	slot.Range
	addresses []string
	// shard is unstatedShard if it equals the index of the range in slot order.
	shard   int
	version uint64
}

const unstatedShard = -1

// ParseTable decodes the reply of senderAddress to CLUSTER SLOTS, which must cover each slot once.
func ParseTable(reply resp.Reply, senderAddress string) (*Table, error) {
	if reply.Kind == resp.KindError {
		return nil, fmt.Errorf("%w: the server replied %q", ErrInvalidSlotMap, reply.Bytes)
	}
	var ranges []slotRange
	for reply.Count > 0 {
		entry, err := parseRange(reply.PopElement(), senderAddress)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, entry)
	}
	slices.SortFunc(ranges, func(left, right slotRange) int { return left.First - right.First })
	var claims []slot.Claim
	nextSlot, addresses := 0, map[int][]string{}
	for index, entry := range ranges {
		if entry.First != nextSlot {
			return nil, fmt.Errorf("%w: a range starts at slot %d, expected %d", ErrInvalidSlotMap, entry.First, nextSlot)
		}
		if entry.shard == unstatedShard {
			entry.shard = index
		}
		claims = append(claims, slot.Claim{Shard: entry.shard, Version: entry.version, Slots: slot.Set{entry.Range}})
		nextSlot, addresses[entry.shard] = entry.Last+1, entry.addresses
	}
	if nextSlot != slot.Count {
		return nil, fmt.Errorf("%w: no range covers slot %d", ErrInvalidSlotMap, nextSlot)
	}
	return newClaimedTable(claims, addresses), nil
}

// newClaimedTable requires claims that cover all slots, and the addresses of their shards by number.
func newClaimedTable(claims []slot.Claim, addresses map[int][]string) *Table {
	numbers := slices.Sorted(maps.Keys(addresses))
	owners := slot.NewClaimedMap(numbers[len(numbers)-1]+1, claims)
	numbers = slices.DeleteFunc(numbers, func(number int) bool { return len(owners.GetSlots(number)) == 0 })
	table := newTable(slot.NewMap(len(numbers), func(slotNumber int) int {
		index, _ := slices.BinarySearch(numbers, owners.FindShard(slotNumber))
		return index
	}))
	for index, number := range numbers {
		table.Shards[index].Number, table.Shards[index].Addresses = number, addresses[number]
	}
	table.claims = owners.ListClaims()
	return table
}

// newTable returns a table without addresses. Every shard of indexes must own a slot.
func newTable(indexes *slot.Map) *Table {
	table := &Table{Shards: make([]Shard, indexes.CountShards()), indexes: indexes}
	for index := range table.Shards {
		table.Shards[index] = Shard{Number: index, Slots: indexes.GetSlots(index)}
	}
	table.assignProbeKeys()
	return table
}

func parseRange(entry resp.Reply, senderAddress string) (slotRange, error) {
	first, last := entry.PopElement(), entry.PopElement()
	if first.Kind != resp.KindInteger || last.Kind != resp.KindInteger || entry.Count == 0 {
		return slotRange{}, fmt.Errorf("%w: expected two slot numbers and at least one node in each entry", ErrInvalidSlotMap)
	}
	if first.Integer < 0 || first.Integer > last.Integer || last.Integer >= slot.Count {
		return slotRange{}, fmt.Errorf("%w: range %d-%d is not within 0-%d", ErrInvalidSlotMap, first.Integer, last.Integer, slot.Count-1)
	}
	result := slotRange{Range: slot.Range{First: int(first.Integer), Last: int(last.Integer)}, shard: unstatedShard}
	for entry.Count > 0 && len(result.addresses) < maxMemberCount {
		node := entry.PopElement()
		host, port, _, metadata := node.PopElement(), node.PopElement(), node.PopElement(), node.PopElement()
		address, isValid := joinAddress(string(host.Bytes), port.Integer, senderAddress)
		if !isValid {
			return slotRange{}, fmt.Errorf("%w: range %d-%d has the invalid host %q or port %d", ErrInvalidSlotMap, first.Integer, last.Integer, host.Bytes, port.Integer)
		}
		result.addresses = append(result.addresses, address)
		for metadata.Count > 0 {
			if name, value := metadata.PopElement(), metadata.PopElement(); string(name.Bytes) == "shard" {
				number, err := strconv.Atoi(string(value.Bytes))
				if err != nil || number < 0 || number >= slot.Count {
					return slotRange{}, fmt.Errorf("%w: range %d-%d has the invalid shard %.32q", ErrInvalidSlotMap, first.Integer, last.Integer, value.Bytes)
				}
				result.shard = number
			} else if string(name.Bytes) == "version" {
				result.version, _ = strconv.ParseUint(string(value.Bytes), 10, 64) // It only orders slot maps.
			}
		}
	}
	return result, nil
}

// assignProbeKeys ends because the generated keys reach every slot.
func (t *Table) assignProbeKeys() {
	const prefix = slot.ProbeKeyPrefix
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
func (t *Table) FindShard(key []byte) int { return t.indexes.FindKeyShard(key) }

// FindShardBySlot returns the index in Shards of the shard that holds slotNumber.
func (t *Table) FindShardBySlot(slotNumber int) int { return t.indexes.FindShard(slotNumber) }

// HasSameRanges reports whether both tables give each slot to the same shard.
func (t *Table) HasSameRanges(other *Table) bool {
	return slices.EqualFunc(t.Shards, other.Shards, func(left, right Shard) bool {
		return left.Number == right.Number && slices.Equal(left.Slots, right.Slots)
	})
}

// HasMovedSlots reports whether a slot has its owner from a move or a reassignment.
func (t *Table) HasMovedSlots() bool {
	return slices.ContainsFunc(t.claims, func(claim slot.Claim) bool { return claim.Version > 0 })
}

// FindShardByNumber returns the index in Shards of a shard, unless that has no slots.
func (t *Table) FindShardByNumber(number int) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Shards, number, func(shard Shard, number int) int { return shard.Number - number })
}

// KeepNewerOwners returns t, except for the slots that previous knows to have moved later.
func (t *Table) KeepNewerOwners(previous *Table) *Table {
	addresses := map[int][]string{}
	for _, shard := range slices.Concat(previous.Shards, t.Shards) {
		addresses[shard.Number] = shard.Addresses
	}
	return newClaimedTable(slices.Concat(previous.claims, t.claims), addresses)
}

// ListKeysOfOtherShards returns a key of each shard that node does not hold, if the slots are divided evenly. Otherwise
// some keys share a shard. clusterInfo is the node's reply to CLUSTER INFO.
func ListKeysOfOtherShards(node Identity, clusterInfo resp.Reply) (keys []string) {
	shardCount, err := strconv.Atoi(ParseInfoFields(clusterInfo.Bytes)["cluster_size"])
	if err != nil || shardCount < 1 || shardCount > slot.Count {
		return nil
	}
	for _, shard := range newTable(slot.NewEvenMap(shardCount)).Shards {
		if strconv.Itoa(shard.Number) != node.shard {
			keys = append(keys, shard.ProbeKey)
		}
	}
	return keys
}
