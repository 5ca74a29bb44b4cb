package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	testShardCount      = 2
	testStartTime  Time = 1_799_500_000_000
)

var testSlotMap = slot.NewEvenMap(testShardCount)

var testSource = Source{ClusterID: "test", Origin: 7}

// memoryStore maps names to byte slices.
type memoryStore struct{ sync.Map }

func (m *memoryStore) CreateObject(_ context.Context, name string, input io.Reader, _ int64) error {
	data, err := io.ReadAll(input)
	if _, exists := m.LoadOrStore(name, data); exists {
		return fs.ErrExist
	}
	return err
}

func (m *memoryStore) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	if data, exists := m.Load(name); exists {
		return io.NopCloser(bytes.NewReader(data.([]byte))), nil
	}
	return nil, fs.ErrNotExist
}

func (m *memoryStore) CheckObject(ctx context.Context, name string) error {
	_, err := m.OpenObject(ctx, name)
	return err
}

func (m *memoryStore) ListObjects(_ context.Context, directory, startName string) (names []string, _ error) {
	for key := range m.Range {
		if name := key.(string); strings.HasPrefix(name, directory) && name > startName {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *memoryStore) DeleteObject(_ context.Context, name string) error {
	m.Delete(name)
	return nil
}

// harness archives the states of a cluster without processes, on a manual clock.
type harness struct {
	Archive
	t      require.TestingT
	ctx    context.Context
	store  memoryStore
	writer *writer
	states [testShardCount]*kv.State
	// leaderSkew is added to the stamps of commands.
	now, leaderSkew Time
	feedCapacity    int64
	// stoppedDuration is the wall time during which log time has stood still.
	stoppedDuration Time
	epochKey        uint64
	// omitsLogTime makes the reads those of release 0.4.0.
	omitsLogTime bool
}

func newHarness(t interface {
	require.TestingT
	Cleanup(func())
}) *harness {
	h := &harness{t: t, ctx: context.Background(), now: testStartTime, feedCapacity: kv.MinFeedCapacity, epochKey: 1}
	h.Store = &h.store
	for shard := range h.states {
		h.states[shard] = kv.NewSeededState(1)
		t.Cleanup(h.states[shard].Close)
	}
	h.restartWriter()
	return h
}

func (h *harness) restartWriter() {
	var err error
	h.writer, err = h.openWriter(h.ctx, testSource)
	require.NoError(h.t, err)
}

func (h *harness) advanceTime(elapsed Time) {
	h.now += elapsed
	for _, state := range h.states {
		state.AdvanceTime(raft.LogTime(h.now-testStartTime-h.stoppedDuration) * raft.LogTime(time.Millisecond))
	}
}

func (h *harness) applyCommand(command *kv.Command) {
	h.advanceTime(1)
	state := h.states[testSlotMap.FindKeyShard(command.Keys[0])]
	batch := state.AppendStamp(nil, kv.Stamp{WallTime: kv.WallTime(h.now + h.leaderSkew), FeedCapacity: h.feedCapacity, EpochKey: h.epochKey})
	require.NoError(h.t, state.ApplyBatch(wire.AppendBytes(batch, kv.AppendCommand(nil, command)), new(kv.Result), nil))
}

func (h *harness) setValue(key, value string) {
	h.applyCommand(&kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte(value)}})
}

func (h *harness) readFeed(shard int) error {
	state, now := h.states[shard], time.UnixMilli(int64(h.now))
	batch := client.FeedBatch{
		Shard: shard, Cursor: state.GetFeedEnd().String(), CompleteTime: now,
		Raw: client.RawFeedStatus{LogTime: time.Duration(state.GetTime()), ReplyTime: now, EpochKey: h.epochKey, Timestamp: int64(state.GetTimestamp())},
	}
	if h.omitsLogTime {
		batch.Raw = client.RawFeedStatus{}
	}
	if cursor, err := kv.ParseFeedID(h.writer.getCursor(shard)); err == nil {
		err := state.ReadFeed(cursor, func(id kv.FeedID, encoded []byte) bool {
			batch.Entries = append(batch.Entries, client.FeedEntry{ID: id.String(), Data: bytes.Clone(encoded)})
			return true
		})
		if err != nil {
			require.ErrorIs(h.t, err, kv.ErrFeedTrimmed)
			return err
		}
	}
	return h.writer.addBatch(batch)
}

// readFeeds returns the number of chains that have ended in a gap.
func (h *harness) readFeeds() (gapCount int) {
	for shard := range h.states {
		for err := h.readFeed(shard); err != nil; err = h.readFeed(shard) {
			for gapCount++; !h.writer.endChain(shard, err); {
				h.flushSegment()
			}
		}
	}
	return gapCount
}

func (h *harness) takeSegment() *encodedSegment {
	s, err := h.writer.takeSegment(func() Time { return h.now })
	require.NoError(h.t, err)
	return s
}

func (h *harness) flushSegment() { require.NoError(h.t, h.writer.storeSegment(h.ctx, h.takeSegment())) }

func (h *harness) storeBases(minTime Time) {
	for shard, state := range h.states {
		id, isDue := h.writer.planBase(shard, minTime)
		if id.time = computeBaseTime(h.now, state.GetTimestamp()); !isDue {
			continue
		}
		var file bytes.Buffer
		snapshot, isLast := state.BeginSnapshot(), false
		require.NoError(h.t, shardfile.WriteChunks(&file, shardfile.Header{LogTime: state.GetTime()}, func() (chunk []byte, err error) {
			if isLast {
				return nil, io.EOF
			}
			for !isLast && len(chunk) < 256<<10 {
				chunk, isLast = snapshot.AppendChunk(chunk)
			}
			return chunk, nil
		}))
		snapshot.Close()
		copied := backup.ShardCopy{EvenShardCount: testShardCount, SlotRuns: []kv.SlotRun{{Range: testSlotMap.GetSlots(shard)[0], State: kv.SlotServed}}}
		require.NoError(h.t, h.writer.storeBase(h.ctx, id, copied, []byte("document"), bytes.NewReader(file.Bytes())))
	}
}

// synchronizeArchive makes the present restorable, with bases from minBaseTime on.
func (h *harness) synchronizeArchive(minBaseTime Time) (gapCount int) {
	h.advanceTime(1)
	gapCount = h.readFeeds()
	h.storeBases(minBaseTime)
	h.flushSegment()
	return gapCount
}

func (h *harness) getHashes() (hashes []uint64) {
	for _, state := range h.states {
		hashes = append(hashes, state.GetDataHash())
	}
	return hashes
}

func (h *harness) restoreHashes(target Time) (hashes []uint64, err error) {
	selection, err := h.SelectInterval(h.ctx, Interval{target, target}, "")
	if err != nil {
		return nil, err
	}
	defer selection.Close()
	for shard := range selection.CountParts() {
		state := kv.NewState()
		defer state.Close()
		if err := selection.replayPart(h.ctx, shard, state); err != nil {
			return nil, err
		}
		hashes = append(hashes, state.GetDataHash())
	}
	return hashes, nil
}

func (h *harness) requireRestored(target Time, expected []uint64) {
	actual, err := h.restoreHashes(target)
	require.NoError(h.t, err, "time %v", target)
	require.Equal(h.t, expected, actual, "time %v", target)
}
