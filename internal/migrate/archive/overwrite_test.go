package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// revisionStore lists the revisions of memory, and counts the reads.
type revisionStore struct {
	objectstore.Store
	memory    *memoryStore
	readCount atomic.Int64
}

func (s *revisionStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	s.readCount.Add(1)
	return s.Store.OpenObject(ctx, name)
}

func (s *revisionStore) ListRevisions(ctx context.Context, directory, startName string) (map[string]string, error) {
	names, err := s.ListObjects(ctx, directory, startName)
	revisions := map[string]string{}
	for _, name := range names {
		data, _ := s.memory.Load(name)
		revisions[name] = fmt.Sprint(sha256.Sum256(data.([]byte)))
	}
	return revisions, err
}

// The other writer replaces one segment of the survivor, at any time from its check for that segment on.
func TestOverwrittenSegmentRaisesTheLagUntilNewBasesAreStored(t *testing.T) {
	const stepCount = 8
	gapCount := 0
	for seed := range uint64(400) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		h.Store = &revisionStore{Store: racingStore{overwritingStore{h.Store}, h}, memory: &h.store}
		writeValue := func() { h.setValue([]string{"a", "b"}[random.IntN(2)], strconv.Itoa(int(h.now))) }
		h.setValue("a", "0")
		h.setValue("b", "0")
		audit, other := &overwriteAudit{writer: h.writer}, h.writer
		raceStep := random.IntN(stepCount)
		overwriteStep := raceStep + random.IntN(stepCount-raceStep)
		var replacement *encodedSegment
		for step := range stepCount {
			if step == raceStep { // At step 0, it has chains of its own.
				h.restartWriter()
				writeValue()
				h.readFeeds()
				replacement, other, h.writer = h.takeSegment(), h.writer, audit.writer
			}
			if random.IntN(2) == 0 {
				writeValue()
			}
			h.synchronizeArchive(h.now - Time(random.IntN(40)))
			if step <= overwriteStep {
				require.NoError(t, audit.findGaps(h.ctx), "seed %d", seed)
			}
			if step == overwriteStep {
				h.writer = other
				require.NoError(t, other.storeSegment(h.ctx, replacement))
				h.writer = audit.writer
			}
		}
		h.synchronizeArchive(0)
		if random.IntN(2) == 0 {
			h.restartWriter()
			audit = &overwriteAudit{writer: h.writer}
		}

		_, restoreErr := h.restoreHashes(h.now)
		auditErr := audit.findGaps(h.ctx)
		require.Equal(t, restoreErr == nil, h.writer.getCompleteTime() == h.now, "seed %d: the restore has %v, the audit %v", seed, restoreErr, auditErr)
		if require.Equal(t, restoreErr == nil, auditErr == nil, "seed %d", seed); restoreErr != nil {
			gapCount++
		}
		for range 2 {
			h.synchronizeArchive(0)
			require.NoError(t, audit.findGaps(h.ctx), "seed %d", seed)
		}
		require.Equal(t, h.now, h.writer.getCompleteTime(), "seed %d", seed)
		h.requireRestored(h.now, h.getHashes())
	}
	require.Greater(t, gapCount, 50)
}

func TestAuditReadsEachSegmentOnceAndOnlyWithoutConditionalWrites(t *testing.T) {
	const segmentCount = 10
	for _, allowsOverwriting := range []bool{false, true} {
		h := newHarness(t)
		store, expectedCount := &revisionStore{Store: h.Store, memory: &h.store}, 0
		if h.Store = store; allowsOverwriting {
			store.Store, expectedCount = overwritingStore{store.Store}, segmentCount+testShardCount
		}
		audit := &overwriteAudit{writer: h.writer}
		for range segmentCount {
			h.synchronizeArchive(0)
			require.NoError(t, audit.findGaps(h.ctx))
		}
		require.EqualValues(t, expectedCount, store.readCount.Load())
		require.Error(t, store.CheckObject(h.ctx, probeName))
	}
}
