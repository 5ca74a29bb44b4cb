package kv

import (
	"github.com/cespare/xxhash/v2"
)

// Some short commands copy a stored value, and can do so any number of times. Every limit on the size of
// commands also counts those copies. Removing a value is not counted, because a command of its size has stored it.

const (
	// copiedBytesPerUnit take about as long to copy and hash as one byte of short commands takes to apply.
	copiedBytesPerUnit = 64
	// minTrackedSize is the size of a command from which CopyEstimator remembers its values.
	minTrackedSize      = 1 << 10
	estimateBucketCount = 256
)

// ComputeCopyCost returns the size of the commands that cost as much as copying size bytes of stored values.
func ComputeCopyCost(size int) int { return size / copiedBytesPerUnit }

// CopiesValue reports whether the command may copy the value of its key, into its record or into its reply.
func (c *Command) CopiesValue() bool {
	return c.Op == OpExpire && c.TTL > 0 || c.Op == OpPersist || c.ReturnsPrevious
}

// GetCopiedSize returns the size of the stored values that commands have rewritten since the last BeginSnapshot.
func (s *State) GetCopiedSize() int { return s.copiedSize }

// CopyEstimator predicts the size of the value that a command will find, behind other commands that are not applied yet.
type CopyEstimator struct {
	// addedCount numbers the commands.
	addedCount int
	buckets    [estimateBucketCount]struct{ lastNumber, maxSize int }
	command    Command
}

// AddCommand records the next command, a value of AppendCommand. The last pendingCount before it are not applied.
func (e *CopyEstimator) AddCommand(encoded []byte, pendingCount int) {
	appliedCount := e.addedCount - pendingCount
	e.addedCount++
	if len(encoded) < minTrackedSize || DecodeCommand(encoded, &e.command) != nil {
		return
	}
	e.addValues(&e.command, appliedCount)
	if transaction := e.command.Transaction; transaction != nil {
		for step := range transaction.decodeSteps() {
			e.addValues(step, appliedCount)
		}
	}
}

func (e *CopyEstimator) addValues(command *Command, appliedCount int) {
	for index := range min(len(command.Keys), len(command.Values)) {
		bucket := &e.buckets[xxhash.Sum64(command.Keys[index])%estimateBucketCount]
		if bucket.lastNumber <= appliedCount {
			bucket.maxSize = 0
		}
		if size := len(command.Values[index]); size >= minTrackedSize {
			bucket.lastNumber, bucket.maxSize = e.addedCount, max(bucket.maxSize, size)
		}
	}
}

// EstimateCopySize returns the bytes that encoded would copy after the last pendingCount commands are applied to state.
func (e *CopyEstimator) EstimateCopySize(encoded []byte, state *State, pendingCount int) int {
	switch {
	case DecodeCommand(encoded, &e.command) != nil || len(e.command.Keys) == 0:
		return 0
	case e.command.Transaction != nil:
		return e.estimateTransaction(e.command.Transaction, state, pendingCount)
	case e.command.CopiesValue():
		return e.estimateValueSize(&e.command, state, pendingCount)
	}
	return 0
}

func (e *CopyEstimator) estimateValueSize(command *Command, state *State, pendingCount int) int {
	key := command.Keys[0]
	size, _ := state.GetValueSize(key)
	size = max(size, state.getRememberedSize(command))
	if bucket := e.buckets[xxhash.Sum64(key)%estimateBucketCount]; bucket.lastNumber > e.addedCount-pendingCount {
		return max(size, bucket.maxSize)
	}
	return size
}
