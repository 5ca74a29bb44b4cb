// Package migrate imports keys into a running cluster. Its subpackages read CSV files and Redis servers, and export.
//
// An import only creates keys. A write that is resent, resumed or repeated thus never changes a
// balance (journal/import-export.md).
package migrate

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Record is one key of a source.
type Record struct {
	Key, Value string
	// IsHash means that Value is a kv.Hash.
	IsHash bool
	// Limit, unless empty, is the limit of a balance whose available amount is Value.
	Limit string
	// ExpiryTime is zero if the key does not expire, or if TTL is set. TTL counts from the first start of the import.
	ExpiryTime time.Time
	TTL        time.Duration
	// Line is 0 unless the source is a file.
	Line int
	// Unsupported, unless empty, says why the key cannot be stored.
	Unsupported string

	// sequence is set by keyWriter.
	sequence uint64
}

// CheckLimits returns an error if the cluster would refuse a key with these sizes in bytes and this ttl.
func CheckLimits(keySize, valueSize int, ttl time.Duration) error {
	switch {
	case keySize > kv.MaxKeySize:
		return fmt.Errorf("the key has %d bytes, and the maximum is %d", keySize, kv.MaxKeySize)
	case valueSize > kv.MaxValueSize:
		return fmt.Errorf("the value has %d bytes, and the maximum is %d", valueSize, kv.MaxValueSize)
	case ttl > server.MaxTTL:
		return fmt.Errorf("the TTL exceeds the maximum of %v", server.MaxTTL)
	}
	return nil
}

// Position is where a Source resumes. The zero value is its beginning.
type Position struct {
	Partition uint   `json:"partition"`
	Offset    uint64 `json:"offset"`
}

// Visitor receives consecutive records. next precedes all later records, and end follows these ones; the two differ
// if the source has no position between them. It must not retain the slice.
type Visitor func(records []Record, next, end Position) error

// Source is a sequence of records that can be read several times.
type Source interface {
	// CheckRecords reads the whole source, and returns an error if it must not be imported.
	CheckRecords(ctx context.Context, addProgress func(recordCount int)) (Inventory, error)
	ReadRecords(ctx context.Context, start Position, visit Visitor) error
}

// Inventory describes a valid source.
type Inventory struct {
	RecordCount int64
	// Identity is equal for two sources only if their positions have the same meaning.
	Identity string
	// IdentityTime, unless zero, is a time since which the source has had Identity.
	IdentityTime time.Time
	// LegacyIdentities are those that earlier versions gave the source.
	LegacyIdentities []string
	// Location, unless empty, names a source whose Identity changes when it restarts.
	Location string
	// PersistentCount is the number of keys without a TTL in a source that can lose keys and keep its Location.
	PersistentCount int64
	// Keys is nil if the source can neither lose nor repeat a key.
	Keys *KeySet
}
