// Command pebble compares the key table with Pebble as the state machine of one replica. It runs
// one shard's mix of reads and debits on one goroutine, as the event loop would, and checks every answer.
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/kv"
)

const (
	keyCount       = 1_562_500
	operationCount = 3_400_000
	readsPerDebit  = 16
	initialBalance = 9_000_000
)

type store interface {
	setValue(key, value []byte)
	getBalance(key []byte) int
	applyDebit(key, requestID []byte)
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func parseBalance(value []byte) int {
	balance, err := strconv.Atoi(string(value))
	checkError(err)
	return balance
}

type tableStore struct {
	state   *kv.State
	result  kv.Result
	encoded []byte
}

func (s *tableStore) applyCommand(command *kv.Command) {
	s.encoded = kv.AppendCommand(s.encoded[:0], command)
	checkError(s.state.Apply(s.encoded, &s.result))
}

func (s *tableStore) setValue(key, value []byte) {
	s.applyCommand(&kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{value}})
}

func (s *tableStore) getBalance(key []byte) int {
	value, _ := s.state.Get(key)
	return parseBalance(value)
}

func (s *tableStore) applyDebit(key, requestID []byte) {
	s.applyCommand(&kv.Command{Op: kv.OpDebit, Keys: [][]byte{key}, Amount: 1, RequestID: requestID, Retention: time.Hour})
}

type pebbleStore struct{ database *pebble.DB }

// openPebble turns off the write-ahead log, which the Raft log replaces, and caches all data.
func openPebble(directory string) *pebbleStore {
	options := &pebble.Options{DisableWAL: true, CacheSize: 256 << 20, MemTableSize: 16 << 20}
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	database, err := pebble.Open(directory, options)
	checkError(err)
	return &pebbleStore{database}
}

func (s *pebbleStore) setValue(key, value []byte) {
	checkError(s.database.Set(key, value, pebble.NoSync))
}

func (s *pebbleStore) getBalance(key []byte) int {
	value, closer, err := s.database.Get(key)
	checkError(err)
	defer closer.Close()
	return parseBalance(value)
}

func (s *pebbleStore) applyDebit(key, requestID []byte) {
	requestKey := slices.Concat([]byte("request:"), key, requestID)
	if _, _, err := s.database.Get(requestKey); err != pebble.ErrNotFound {
		log.Fatalf("lookup of a new request ID: %v", err)
	}
	balance, batch := strconv.AppendInt(nil, int64(s.getBalance(key)-1), 10), s.database.NewBatch()
	checkError(batch.Set(key, balance, nil))
	checkError(batch.Set(requestKey, balance, nil))
	checkError(batch.Commit(pebble.NoSync))
	checkError(batch.Close())
}

func formatKey(buffer []byte, rank int) []byte {
	return fmt.Appendf(buffer[:0], "bench:%010d", rank*7919%keyCount)
}

func main() {
	directory, err := os.MkdirTemp("", "pebble")
	checkError(err)
	defer os.RemoveAll(directory)
	var target store = &tableStore{state: kv.NewState()}
	if os.Args[1] == "pebble" {
		target = openPebble(directory)
	}
	var key []byte
	for rank := range keyCount {
		key = formatKey(key, rank)
		target.setValue(key, []byte(strconv.Itoa(initialBalance)))
	}
	if s, isPebble := target.(*pebbleStore); isPebble {
		checkError(s.database.Flush())
	}
	debitCounts := make([]int32, keyCount)
	var reads, debits []int32
	for index := range operationCount {
		// A log-uniform rank approximates Zipf with exponent 1.
		rank := int(math.Pow(keyCount, rand.Float64())) - 1
		key = formatKey(key, rank)
		if start := time.Now(); index%(readsPerDebit+1) == 0 {
			target.applyDebit(key, binary.AppendUvarint([]byte("request-id-"), uint64(index)))
			debits = append(debits, int32(time.Since(start)))
			debitCounts[rank]++
		} else {
			actual := target.getBalance(key)
			reads = append(reads, int32(time.Since(start)))
			if expected := initialBalance - int(debitCounts[rank]); actual != expected {
				log.Fatalf("expected balance %d, actual %d", expected, actual)
			}
		}
	}
	var usage unix.Rusage
	checkError(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	fmt.Printf("%s: read %s debit %s (p50/p99/max us) rss %dM\n", os.Args[1], formatLatencies(reads), formatLatencies(debits), usage.Maxrss>>10)
}

func formatLatencies(samples []int32) string {
	slices.Sort(samples)
	return fmt.Sprintf("%.2f/%.2f/%d", float64(samples[len(samples)/2])/1e3, float64(samples[len(samples)*99/100])/1e3, samples[len(samples)-1]/1e3)
}
