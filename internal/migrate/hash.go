package migrate

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// createHashScript is SET NX for a hash. Its arguments are the TTL in milliseconds, or 0, and the fields with their values.
const createHashScript = `if redis.call('exists', KEYS[1]) == 1 then return end
redis.call('hset', KEYS[1], unpack(ARGV, 2))
if ARGV[1] ~= '0' then redis.call('pexpire', KEYS[1], ARGV[1]) end
return {ok = 'OK'}`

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

func (r *Record) appendHashCreation(arguments [][]byte, ttlMilliseconds int64) [][]byte {
	arguments = append(arguments, []byte("EVAL"), []byte(createHashScript), []byte("1"), []byte(r.Key), strconv.AppendInt(nil, ttlMilliseconds, 10))
	for field, value := range kv.Hash(r.Value).ListFields() {
		arguments = append(arguments, field, value)
	}
	return arguments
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
