// Package kv is the replicated state machine. This file declares its interface; the table follows.
package kv

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
)

// NoTTL is the TTL of a key without expiry.
const NoTTL time.Duration = -1

// MaxMemoryUsage is the value of GetMemoryUsage from which the proposer must refuse commands that add data.
const MaxMemoryUsage = 8 << 30

const unimplemented = "kv: not implemented yet"

type State struct{}
type Snapshot struct{}

// NewState returns an empty State with a random hash seed.
func NewState() *State { return &State{} }

// NewSeededState returns an empty State that behaves deterministically. Outside tests, seed must be secret and random.
func NewSeededState(seed uint64) *State { return &State{} }

func (s *State) AdvanceTime(now raft.LogTime)               { panic(unimplemented) }
func (s *State) Apply(command []byte, result *Result) error { panic(unimplemented) }
func (s *State) Get(key []byte) (value []byte, found bool)  { panic(unimplemented) }

// Prefetch loads the cache lines that Get will need for keys. It is optional, and pays off from about four keys.
func (s *State) Prefetch(keys [][]byte) { panic(unimplemented) }

// GetTTL returns the remaining log time of key, or NoTTL.
func (s *State) GetTTL(key []byte) (ttl time.Duration, found bool) { panic(unimplemented) }

// Scan visits about count keys from cursor (0 at first) and returns the next cursor (0 at the end). key is valid only during visit.
func (s *State) Scan(cursor uint64, count int, visit func(key []byte)) (next uint64) {
	panic(unimplemented)
}
func (s *State) CountKeys() int                      { panic(unimplemented) }
func (s *State) CountRequestIDs() int                { panic(unimplemented) }
func (s *State) GetMemoryUsage() int64               { panic(unimplemented) }
func (s *State) GetNextExpiry() (raft.LogTime, bool) { panic(unimplemented) }
func (s *State) Maintain() (hasMore bool)            { panic(unimplemented) }
func (s *State) GetHash() uint64                     { panic(unimplemented) }
func (s *State) BeginSnapshot() *Snapshot            { panic(unimplemented) }
func (s *State) RestoreChunk(chunk []byte) error     { panic(unimplemented) }
func (s *State) Close()                              {}

func (s *Snapshot) AppendChunk(buffer []byte) (extended []byte, isLast bool) { panic(unimplemented) }
func (s *Snapshot) Close()                                                   {}
