package kv

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Old request IDs leave the memory in two steps (journal/sealed-request-ids.md). OpSealIDs, which is replicated, turns State.requests
// and State.payments into an immutable SealedSet in constant time. Each replica then writes that set to a file at its own pace, which
// changes no result and no hash. A command that changes a sealed payment stores a new record, which hides the sealed one.

// OpSealIDs has no keys or fields. It returns OK, or Nil if it has sealed nothing.
const OpSealIDs Op = 48

func init() {
	operations[OpSealIDs] = operation{version: raft.FeatureVersionSealedIDs, isMultiKey: true, execute: (*State).executeSealIDs}
}

// A shard seals its request IDs when GetSealCost reaches memoryLimit / sealCostDivisor or maxSealCost. Seven days of 47
// million IDs then take less than 250 MB in about 30 sets of debits, or 60 of payments.
const (
	maxSealCost     = 112 << 20
	sealCostDivisor = 8
)

// ComputeSealCost returns the argument of IsSealDue for a shard with memoryLimit.
func ComputeSealCost(memoryLimit int64) int64 {
	return min(memoryLimit/sealCostDivisor, maxSealCost)
}

// setDescriptor is the replicated part of a SealedSet.
type setDescriptor struct {
	id          idfile.ID
	recordCount int
	// The set is dropped at lastExpiry. Each record expires at its own time.
	lastExpiry raft.LogTime
	// slots lacks those that have been purged since the seal.
	slots slot.Set
}

func (d *setDescriptor) appendDescriptor(buffer []byte) []byte {
	return slot.AppendSet(wire.AppendUint(wire.AppendUint(idfile.AppendID(buffer, d.id), d.recordCount), d.lastExpiry), d.slots)
}

func readDescriptor(reader *wire.Reader) setDescriptor {
	return setDescriptor{
		id: idfile.ReadID(reader), recordCount: int(readAmount(reader)), lastExpiry: raft.LogTime(readAmount(reader)), slots: slot.ReadSet(reader),
	}
}

func (d *setDescriptor) computeHash() uint64 {
	return xxhash.Sum64(d.appendDescriptor(make([]byte, 0, 64)))
}

// SealedSet is the requests and payments of one OpSealIDs. It is freed when each of its holders has called Release.
// Only that method, and those of the jobs that a State returns, may be called away from the goroutine of the State.
type SealedSet struct {
	// One of file and tables is nil.
	file   *idfile.File
	tables *idTables
	setDescriptor
	// hash is that of setDescriptor.
	hash uint64
	// number orders the sets of one State, from 1.
	number         int
	isDropped      bool
	scrubOffset    int64
	referenceCount atomic.Int32
}

func (s *SealedSet) retainSet() *SealedSet {
	s.referenceCount.Add(1)
	return s
}

// Release gives up one reference. It may block.
func (s *SealedSet) Release() {
	switch {
	case s.referenceCount.Add(-1) > 0:
	case s.file != nil:
		s.file.Close()
	case s.tables != nil:
		s.tables.Release()
	}
}

// IsWritten reports whether the file of s is durable.
func (s *SealedSet) IsWritten() bool { return s.file != nil }

// IsDropped reports whether s is no longer a part of its State.
func (s *SealedSet) IsDropped() bool { return s.isDropped }

// Resource is a reference whose Release may block.
type Resource interface{ Release() }

// sealedTable holds the sets of a State.
type sealedTable struct {
	// sets is in the order of the seals. hash, recordCount and nextExpiry summarize it.
	sets []*SealedSet
	// files belongs to the first sets, since they are written in order.
	files       []*idfile.File
	hash        uint64
	recordCount int
	nextExpiry  mirrored[raft.LogTime]
	lastNumber  int
	// unwritten holds the sets without a file, oldest first. A snapshot may name one that has been dropped.
	unwritten   []*SealedSet
	memoryUsage int64
	unused      []Resource

	directory *idfile.Directory
	// scratch is the backend of directory, unless SetIDDirectory has replaced that.
	scratch *idfile.Scratch
	// received is the file that RestoreChunks is writing.
	received *idfile.FrameWriter
	lookups  lookupTable
	// err is the first failure of a lookup, whose result was therefore wrong.
	err error
	// isMerging is true once AddRecord has seen a RecordSealedID.
	isMerging bool
}

// SetIDDirectory sets where s keeps its files, in place of the memory. It must precede all changes of s.
func (s *State) SetIDDirectory(directory *idfile.Directory) {
	s.sealed.directory, s.sealed.scratch = directory, nil
}

// NewScratchState is NewState with sealed request IDs in the results of createFile, which Close closes.
func NewScratchState(createFile func() (idfile.ScratchFile, error)) *State {
	s := NewState()
	s.sealed.useScratch(&idfile.Scratch{CreateFile: createFile})
	return s
}

func (t *sealedTable) useScratch(scratch *idfile.Scratch) {
	t.scratch, t.directory = scratch, idfile.NewDirectory(scratch)
}

func (t *sealedTable) getDirectory() *idfile.Directory {
	if t.directory == nil {
		t.useScratch(new(idfile.Scratch))
	}
	return t.directory
}

// GetSealCost returns the memory that the request IDs which OpSealIDs would seal take, with that of writing their file.
func (s *State) GetSealCost() int64 {
	// writeCost is the peak of idfile.Builder for each record.
	const writeCost = 32
	count := s.requests.live.count + s.payments.live.count
	if count == 0 {
		return 0
	}
	return s.requests.getMemoryUsage() + s.payments.getMemoryUsage() + int64(count)*writeCost
}

// IsSealDue reports whether GetSealCost has reached minCost, and the previous set has its file. Once the filters take more
// than twice minCost, the sets grow with them, so that the number of probes for a new ID grows only logarithmically.
func (s *State) IsSealDue(minCost int64) bool {
	return s.isPinningEnabled() && len(s.sealed.unwritten) == 0 && s.GetSealCost() >= max(minCost, s.sealed.memoryUsage/2, 1)
}

// executeSealIDs requires isPinningEnabled, which snapshots and moves already declare as raft.FeatureVersionSealedIDs.
func (s *State) executeSealIDs(*Command) Result {
	requests, payments := s.requests, s.payments
	descriptor := setDescriptor{
		id:          idfile.ID{Time: s.GetTime(), Hash: requests.live.hash + payments.live.hash},
		recordCount: requests.live.count + payments.live.count, slots: slot.NewFullSet(),
	}
	if !s.isPinningEnabled() || descriptor.recordCount == 0 {
		return Result{Kind: ResultNil}
	}
	if descriptor.lastExpiry = requests.getLastExpiry(); defect.Sealed != defect.SealIgnoresPaymentExpiry {
		descriptor.lastExpiry = max(descriptor.lastExpiry, payments.findLastExpiry())
	}
	if s.CheckIntegrity() != nil {
		return Result{Kind: ResultNil}
	}
	set := s.sealed.addSet(descriptor)
	set.tables = s.freezeIDTables()
	s.sealed.unwritten = append(s.sealed.unwritten, set.retainSet())
	s.sealed.summarizeSets()
	if s.slots != nil {
		s.slots.purge = purgeScan{}
	}
	return Result{Kind: ResultOK}
}

// findLastExpiry returns the latest expiry time of a live record, or 0 if none has one.
func (t *keyTable) findLastExpiry() (last raft.LogTime) {
	if schedule := &t.schedule; !schedule.hasUnscheduledKeys() {
		if schedule.countGroups() > 0 {
			last = schedule.verifyGroup(schedule.groups.Max()).expiry.value
		}
		return last
	}
	var record keyRecord
	for class := range t.cells.arrays {
		for position := range t.cells.arrays[class].cellCount {
			if t.readRecord(newCellReference(class, position), &record); !record.isExpired(t.now.value) {
				last = max(last, record.expiry)
			}
		}
	}
	return last
}

// addSet must be followed by summarizeSets.
func (t *sealedTable) addSet(descriptor setDescriptor) *SealedSet {
	t.lastNumber++
	set := &SealedSet{setDescriptor: descriptor, hash: descriptor.computeHash(), number: t.lastNumber}
	t.sets = append(t.sets, set.retainSet())
	return set
}

func (t *sealedTable) summarizeSets() {
	t.hash, t.recordCount, t.memoryUsage, t.files = 0, 0, 0, nil
	nextExpiry := raft.LogTime(math.MaxInt64)
	for _, set := range t.sets {
		t.verifySet(set)
		t.hash, t.recordCount, nextExpiry = t.hash+set.hash, t.recordCount+set.recordCount, min(nextExpiry, set.lastExpiry)
		if set.file != nil {
			t.files, t.memoryUsage = append(t.files, set.file), t.memoryUsage+set.file.GetMemoryUsage()
		}
	}
	for _, set := range t.unwritten {
		t.memoryUsage += set.tables.memoryUsage
	}
	t.nextExpiry.setValue(nextExpiry)
}

func (t *sealedTable) verifySet(set *SealedSet) {
	if set.hash != set.computeHash() {
		t.recordError(errChecksumMismatch)
	}
}

// GetLookupError returns the first failure to look up a sealed request ID. CheckIntegrity includes it.
func (s *State) GetLookupError() error { return s.sealed.err }

func (t *sealedTable) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *sealedTable) advanceTime(now raft.LogTime) {
	if len(t.sets) > 0 && (now >= t.nextExpiry.value || !t.nextExpiry.isIntact()) {
		t.dropSets(func(set *SealedSet) bool { return set.lastExpiry <= now })
	}
}

// dropSlots hides the records of slots in all present sets.
func (t *sealedTable) dropSlots(slots slot.Set) {
	if defect.Sealed == defect.SealedIDsOutlivePurge {
		return
	}
	t.dropSets(func(set *SealedSet) bool {
		set.slots = set.slots.ComputeDifference(slots)
		set.hash = set.computeHash()
		return len(set.slots) == 0
	})
}

func (t *sealedTable) dropSets(isDropped func(*SealedSet) bool) {
	t.sets = slices.DeleteFunc(t.sets, func(set *SealedSet) bool {
		t.verifySet(set)
		if set.isDropped = isDropped(set); set.isDropped {
			t.unused = append(t.unused, set)
		}
		return set.isDropped
	})
	t.summarizeSets()
}

// RetainSealedSets returns a reference to each set that a snapshot of s would now name.
func (s *State) RetainSealedSets() (sets []*SealedSet) {
	for _, set := range s.sealed.sets {
		sets = append(sets, set.retainSet())
	}
	return sets
}

// TakeUnusedResources returns references that s has given up. Otherwise Close releases them.
func (s *State) TakeUnusedResources() (resources []Resource) {
	resources, s.sealed.unused = s.sealed.unused, nil
	return resources
}

// SealedStatistics describes the sealed request IDs of one replica.
type SealedStatistics struct {
	SetCount int `json:"file_count"`
	// IDCount includes the records that have expired, changed or moved, until their whole set is dropped.
	IDCount int `json:"id_count"`
	// UnwrittenCount sets are still in memory.
	UnwrittenCount int   `json:"unwritten_count,omitzero"`
	DiskBytes      int64 `json:"disk_bytes"`
	MemoryBytes    int64 `json:"memory_bytes"`
	// BlockingReadCount is the number of pages that lookups have read themselves, for lack of a Prefetch, since ResetBlockingReadCount.
	BlockingReadCount int `json:"blocking_read_count,omitzero"`
}

// GetSealedStatistics takes time in proportion to the number of sets.
func (s *State) GetSealedStatistics() SealedStatistics {
	t := &s.sealed
	statistics := SealedStatistics{
		SetCount: len(t.sets), UnwrittenCount: len(t.unwritten), IDCount: t.recordCount, MemoryBytes: t.memoryUsage, BlockingReadCount: t.lookups.blockingReadCount,
	}
	for _, set := range t.sets {
		if set.file != nil {
			statistics.DiskBytes += set.file.GetSize()
		}
	}
	return statistics
}

// ResetBlockingReadCount ends a period in which the goroutine of s was allowed to block.
func (s *State) ResetBlockingReadCount() { s.sealed.lookups.blockingReadCount = 0 }

// closeTable empties t, except for its directory.
func (t *sealedTable) closeTable() {
	for _, set := range slices.Concat(t.sets, t.unwritten) {
		set.Release()
	}
	for _, resource := range t.unused {
		resource.Release()
	}
	if t.received != nil {
		t.received.AbortFile()
	}
	if t.scratch != nil {
		t.scratch.Close()
	}
	*t = sealedTable{directory: t.directory, scratch: t.scratch}
}
