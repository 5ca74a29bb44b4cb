package slot

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestComputeMatchesRedis(t *testing.T) {
	// The expected values are replies of CLUSTER KEYSLOT on a Redis server.
	for key, expected := range map[string]int{"": 0, "123456789": 12739, "foo": 12182, "bar": 5061, "a{foo}{bar}": 12182} {
		if actual := ComputeSlot([]byte(key)); actual != expected {
			t.Errorf("key %q: expected slot %d, actual %d", key, expected, actual)
		}
	}
}

func TestComputeMatchesTheBitwiseDefinitionAtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 4000 {
		key := make([]byte, index%40)
		_, _ = random.Read(key)
		key = bytes.ReplaceAll(key, []byte("{"), []byte("("))
		var crc uint16
		for _, value := range key {
			crc ^= uint16(value) << 8
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*0x1021
			}
		}
		if actual, expected := ComputeSlot(key), int(crc%Count); actual != expected {
			t.Fatalf("key %q: expected slot %d, actual %d", key, expected, actual)
		}
	}
}

func BenchmarkComputeSlot(b *testing.B) {
	key := []byte("card:00012345678")
	for b.Loop() {
		key[0] = byte(ComputeSlot(key)) & 63
	}
}

func TestComputeIgnoresIncompleteHashTags(t *testing.T) {
	tagSlot := ComputeSlot([]byte("foo"))
	for _, key := range []string{"{}{foo}", "{foo", "foo}", "{{foo}}"} {
		if actual := ComputeSlot([]byte(key)); actual == tagSlot {
			t.Errorf("key %q: expected a slot other than %d", key, tagSlot)
		}
	}
}

func TestRangesPartitionTheSlots(t *testing.T) {
	for _, shardCount := range []int{1, 3, 7, 64, 1000, Count} {
		next, slotMap := 0, NewEvenMap(shardCount)
		for expected := range shardCount {
			slots := slotMap.GetSlots(expected)
			// Existing clusters store their keys by these boundaries.
			if first := expected * Count / shardCount; len(slots) != 1 || slots[0].First != first {
				t.Fatalf("shard %d of %d: expected one range from slot %d, actual %v", expected, shardCount, first, slots)
			}
			for ; slots.Contains(next); next++ {
				if actual := slotMap.FindShard(next); actual != expected {
					t.Fatalf("slot %d of %d shards: expected shard %d, actual %d", next, shardCount, expected, actual)
				}
			}
		}
		if next != Count {
			t.Errorf("%d shards: expected %d slots, actual %d", shardCount, Count, next)
		}
	}
}
