package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// Some short commands copy a stored value, and can do so any number of times. Every limit on the size of
// commands also counts those copies. Removing a value is not counted, because a command of its size has stored it.

const (
	// copiedBytesPerUnit take about as long to copy and hash as one byte of short commands takes to apply.
	copiedBytesPerUnit = 64
	// minTrackedSize is the size of a command from which CopyEstimator remembers its values.
	minTrackedSize = 1 << 10
)

// ComputeCopyCost returns the size of the commands that cost as much as copying size bytes of stored values.
func ComputeCopyCost(size int) int { return size / copiedBytesPerUnit }

// CopiesValue reports whether the command may copy the value of its key, into its record or into its reply.
func (c *Command) CopiesValue() bool {
	return c.Op == OpExpire && c.TTL > 0 || c.Op == OpPersist || c.ReturnsPrevious || getOperation(c.Op).copiesValue
}

// GetCopiedSize returns the size of the stored values that commands have rewritten since the last BeginSnapshot.
func (s *State) GetCopiedSize() int { return s.copiedSize }

// CopyEstimator predicts the size of the value that a command will find, behind other commands that are not applied yet.
type CopyEstimator struct {
	// addedCount numbers the commands.
	addedCount int
	// buckets is indexed by the hash of a key.
	buckets map[uint64]sizeBucket
	// extensions has an element for each update of a bucket by an unapplied command.
	extensions fifo.Queue[extension]
	command    Command
	// state is the last argument of EstimateCopySize, or nil.
	state *State
}

// sizeBucket describes the unapplied commands on one key. The last that sets a large value is lastNumber.
type sizeBucket struct{ lastNumber, maxSize, addedSize, extensionCount int }

// extension is a command that may add size bytes to a value.
type extension struct {
	keyHash      uint64
	number, size int
}

// sizeRecorder takes the size of a value that a command sets, or else by which it may extend one.
type sizeRecorder = func(key []byte, size int, isExtension bool)

// AddCommand records the next command, a value of AppendCommand. The last pendingCount before it are not applied.
func (e *CopyEstimator) AddCommand(encoded []byte, pendingCount int) {
	reader := wire.NewReader(encoded)
	if op := readOp(&reader); len(encoded) >= minTrackedSize || getOperation(op).copiesValue || op == OpTransaction || op == opUnixExpiry {
		e.estimateCommand(encoded, pendingCount, func(key []byte, size int, isExtension bool) {
			bucket, added := e.findBucket(key, pendingCount), extension{keyHash: xxhash.Sum64(key), number: e.addedCount + 1}
			if bucket.extensionCount++; isExtension {
				bucket.addedSize, added.size = bucket.addedSize+size, size
			} else {
				bucket.lastNumber, bucket.maxSize = added.number, max(bucket.maxSize, size)
			}
			if e.buckets == nil {
				e.buckets = map[uint64]sizeBucket{}
			}
			e.buckets[added.keyHash] = bucket
			e.extensions.Push(added)
		})
	}
	e.addedCount++
}

// EstimateCopySize returns the bytes that encoded would copy after the last pendingCount commands are applied to state.
func (e *CopyEstimator) EstimateCopySize(encoded []byte, state *State, pendingCount int) int {
	e.state = state
	return e.estimateCommand(encoded, pendingCount, func([]byte, int, bool) {})
}

// estimateCommand is EstimateCopySize. It calls recordSize for each value that later estimates must allow for.
func (e *CopyEstimator) estimateCommand(encoded []byte, pendingCount int, recordSize sizeRecorder) (copySize int) {
	if DecodeCommand(encoded, &e.command) != nil {
		return 0
	}
	if e.command.Transaction == nil {
		return e.estimateStep(&e.command, pendingCount, nil, recordSize)
	}
	// A step can copy the values of earlier steps.
	writtenSizes, writtenFields := map[string]int{}, fieldSizes{}
	for step := range e.command.Transaction.decodeSteps() {
		copySize += e.estimateStep(step, pendingCount, writtenSizes, func(key []byte, size int, isExtension bool) {
			if step.Op >= OpHashSet && step.Op <= OpHashIncrByFloat {
				size = writtenFields.addFields(step)
			}
			if recordSize(key, size, isExtension); isExtension {
				size += writtenSizes[string(key)]
			}
			writtenSizes[string(key)] = max(writtenSizes[string(key)], size)
		})
	}
	return copySize
}

// fieldSizes holds the largest size that the steps of a transaction give to each field, by the hashes of its key and its name.
type fieldSizes map[[2]uint64]int

// addFields returns the size by which a step on a hash may extend it.
func (f fieldSizes) addFields(step *Command) (addedSize int) {
	if step.Op == OpHashDelete || step.Validate() != nil {
		return 0
	}
	keyHash := xxhash.Sum64(step.Keys[0])
	for rest := Hash(step.Values[0]); len(rest) > 0; {
		field, _, next := rest.cutField()
		if name, size := [2]uint64{keyHash, xxhash.Sum64(field)}, len(rest)-len(next); size > f[name] {
			addedSize, f[name] = addedSize+size-f[name], size
		}
		rest = next
	}
	return addedSize
}

func (e *CopyEstimator) estimateStep(step *Command, pendingCount int, writtenSizes map[string]int, recordSize sizeRecorder) (copySize int) {
	if step.CopiesValue() && len(step.Keys) > 0 {
		copySize = max(e.estimateValueSize(step, pendingCount), writtenSizes[string(step.Keys[0])])
	}
	switch {
	case step.Op == OpSetRange && len(step.Keys) == 1:
		copySize = max(copySize, int(min(step.Amount, MaxValueSize)))
		recordSize(step.Keys[0], copySize, false)
	case step.Op == OpSetBit && len(step.Keys) == 1:
		copySize = max(copySize, int(min(step.Amount/8, MaxValueSize)))
		recordSize(step.Keys[0], copySize, false)
	case (step.Op == OpCopy || step.Op == OpRename) && len(step.Keys) == 2 && copySize >= minTrackedSize:
		recordSize(step.Keys[1], copySize, false)
	}
	for index := range min(len(step.Keys), len(step.Values)) {
		if size, isExtension := len(step.Values[index]), getOperation(step.Op).copiesValue; isExtension || size >= minTrackedSize {
			recordSize(step.Keys[index], size, isExtension)
		}
	}
	return copySize
}

func (e *CopyEstimator) estimateValueSize(command *Command, pendingCount int) (size int) {
	key := command.Keys[0]
	if e.state != nil {
		size, _ = e.state.GetValueSize(key)
		size = max(size, e.state.getRememberedSize(command))
	}
	bucket := e.findBucket(key, pendingCount)
	return max(size, bucket.maxSize) + bucket.addedSize
}

// findBucket returns the bucket of key, without the commands that are applied.
func (e *CopyEstimator) findBucket(key []byte, pendingCount int) sizeBucket {
	appliedCount := e.addedCount - pendingCount
	for e.extensions.GetLength() > 0 && e.extensions.Peek().number <= appliedCount {
		applied := e.extensions.Pop()
		if bucket := e.buckets[applied.keyHash]; bucket.extensionCount == 1 {
			delete(e.buckets, applied.keyHash)
		} else {
			bucket.addedSize, bucket.extensionCount = bucket.addedSize-applied.size, bucket.extensionCount-1
			e.buckets[applied.keyHash] = bucket
		}
	}
	bucket := e.buckets[xxhash.Sum64(key)]
	if bucket.lastNumber <= appliedCount {
		bucket.maxSize = 0
	}
	return bucket
}
