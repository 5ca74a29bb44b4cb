package migrate

import (
	"crypto/rand"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

var wordImportKey, wordString, wordHash = []byte("IMPORTKEY"), []byte("STRING"), []byte("HASH")

// keyWriter builds the IMPORTKEY commands of one run. The cluster executes each sequence number of a slot at most once,
// so a resent or delayed write cannot recreate a key that was deleted after its first execution.
type keyWriter struct {
	importID, timeoutText []byte
	nextSequences         [slot.Count]uint64
}

// newKeyWriter takes the time for which a write is resent.
func newKeyWriter(timeout time.Duration) *keyWriter {
	const importIDSize = 16 // 80 random bits.
	return &keyWriter{importID: []byte(rand.Text()[:importIDSize]), timeoutText: strconv.AppendInt(nil, min(timeout, server.MaxTTL).Milliseconds(), 10)}
}

// assignSequence must be called once for each record that is written. A number that is never sent splits a range of the slot for good.
func (w *keyWriter) assignSequence(record *Record) {
	next := &w.nextSequences[slot.ComputeSlot([]byte(record.Key))]
	record.sequence = *next
	*next++
}

// appendCommand takes 0 as the ttlMilliseconds of a key that does not expire.
func (w *keyWriter) appendCommand(arguments [][]byte, record *Record, ttlMilliseconds int64) [][]byte {
	arguments = append(arguments, wordImportKey, []byte(record.Key), w.importID,
		strconv.AppendUint(nil, record.sequence, 10), w.timeoutText, strconv.AppendInt(nil, ttlMilliseconds, 10))
	if !record.IsHash {
		if arguments = append(arguments, wordString, []byte(record.Value)); record.Limit != "" && record.Limit != record.Value {
			arguments = append(arguments, []byte(record.Limit))
		}
		return arguments
	}
	arguments = append(arguments, wordHash)
	for field, value := range kv.Hash(record.Value).ListFields() {
		arguments = append(arguments, field, value)
	}
	return arguments
}
