package migrate

import (
	"bytes"
	"fmt"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// CheckHashLimits returns an error if the cluster would refuse a kv.Hash of size bytes.
func CheckHashLimits(fieldCount, size int) error {
	switch {
	case fieldCount > kv.MaxHashFields:
		return fmt.Errorf("the hash has %d fields, and the maximum is %d", fieldCount, kv.MaxHashFields)
	case size > kv.MaxHashSize:
		return fmt.Errorf("the hash has %d bytes, and the maximum is %d", size, kv.MaxHashSize)
	}
	return nil
}

// matchesFields reports whether the reply to HGETALL has the fields of r, in any order.
func (r *Record) matchesFields(reply client.Reply) bool {
	stored := map[string][]byte{}
	for reply.Count > 0 {
		field := reply.PopElement().Bytes
		stored[string(field)] = reply.PopElement().Bytes
	}
	for field, expected := range kv.Hash(r.Value).ListFields() {
		if actual, found := stored[string(field)]; !found || !bytes.Equal(actual, expected) {
			return false
		}
		delete(stored, string(field))
	}
	return len(stored) == 0
}
