package kv

import (
	"fmt"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func BenchmarkChangeLog(b *testing.B) {
	log, key := changeLog{start: raft.Position{Term: 1, Index: 1}, lastIndex: 1}, []byte(formatKey(1))
	for number := range ChangeLogCapacity {
		log.recordChange([]byte(formatKey(number)))
	}
	for _, age := range []uint64{10, ChangeLogCapacity} {
		b.Run(fmt.Sprint("check-", age), func(b *testing.B) {
			firstNumbers := map[uint32]uint64{computeFingerprint([]byte("watched")): log.changeCount - age}
			for b.Loop() {
				checkEqual(b, "mayHaveChanged", false, log.mayHaveChanged(firstNumbers))
			}
		})
	}
	b.Run("record", func(b *testing.B) {
		for b.Loop() {
			log.recordChange(key)
		}
	})
}
