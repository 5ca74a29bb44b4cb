package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

var rewritesFixture = flag.Bool("rewrite", false, "write the fixture of a new format version")

func drawCommand(t *rapid.T) *kv.Command {
	drawBytes := func(label string, choices ...string) []byte { return []byte(rapid.SampledFrom(choices).Draw(t, label)) }
	command := &kv.Command{
		Op:   rapid.SampledFrom([]kv.Op{kv.OpSetLimit, kv.OpAuthorize, kv.OpDebit, kv.OpCapture, kv.OpVoid, kv.OpSet, kv.OpExpireKeys}).Draw(t, "op"),
		Keys: [][]byte{drawBytes("key", "a", "b", "c")}, Amount: rapid.Int64Range(0, 60).Draw(t, "amount"), Retention: 40 * time.Millisecond,
		RequestID: drawBytes("requestID", "h", "i", "j", "k"), TargetID: drawBytes("targetID", "h", "i", "j", "k"),
		TTL: time.Duration(rapid.IntRange(0, 30).Draw(t, "ttl")) * time.Millisecond,
	}
	switch command.Op {
	case kv.OpSet:
		command.Values = [][]byte{drawBytes("value", "100", strings.Repeat("v", kv.MinFeedCapacity/2))}
	case kv.OpAuthorize:
		command.TargetID, command.KeyOptions = nil, []kv.KeyOption{{HasInitial: true, InitialLimit: 100}}
	}
	return command
}

func TestExactlyTheReportedTimesAreRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, expected := newHarness(t), map[Time][]uint64{}
		h.synchronizeArchive(0)
		// Every time from requiredTime on must be restorable.
		requiredTime, hasGap := h.now, false
		synchronize := func(minBaseTime Time) {
			if h.synchronizeArchive(minBaseTime) > 0 || hasGap {
				requiredTime, hasGap = h.now, false
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(*rapid.T) { expected[h.now] = h.getHashes() },
			"write": func(t *rapid.T) {
				for range rapid.IntRange(1, 12).Draw(t, "commandCount") {
					h.applyCommand(drawCommand(t))
				}
			},
			"overflow": func(*rapid.T) { h.setValue("a", strings.Repeat("v", kv.MinFeedCapacity/2)) },
			"idle":     func(t *rapid.T) { h.advanceTime(Time(rapid.IntRange(1, 3000).Draw(t, "elapsed"))) },
			"read":     func(*rapid.T) { hasGap = h.readFeeds() > 0 || hasGap },
			"flush":    func(*rapid.T) { h.flushSegment() },
			"base":     func(*rapid.T) { h.advanceTime(1); h.storeBases(h.now) },
			"sync":     func(*rapid.T) { synchronize(0) },
			"kill":     func(*rapid.T) { h.restartWriter() },
			"orphan":   func(*rapid.T) { h.advanceTime(1); h.storeOrphanedBases() },
			"epoch":    func(*rapid.T) { h.epochKey++ },
			"expire": func(*rapid.T) {
				requiredTime = max(requiredTime, h.now-20)
				require.NoError(t, h.writer.deleteExpired(h.ctx, h.now-20))
			},
		})
		synchronize(0)
		h.requireRestored(Latest, h.getHashes())
		report, err := h.CheckObjects(h.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		for _, target := range append(slices.Sorted(maps.Keys(expected)), testStartTime, h.now+1) {
			if slices.ContainsFunc(report.Restorable, func(i Interval) bool { return i.First <= target && target <= i.Last }) {
				if h.requireRestored(target, expected[target]); target >= requiredTime {
					h.requireEachRecordOnce(target)
				}
				continue
			}
			require.True(t, target < requiredTime || target > h.now, "time %v is outside %v", target, report.Restorable)
			_, err := h.restoreHashes(target)
			require.Error(t, err, "time %v", target)
		}
	})
}

// writeSample is the content of the fixture, so it must not change.
func (h *harness) writeSample() {
	h.setValue("a", "100")
	h.synchronizeArchive(0)
	key := [][]byte{[]byte("a")}
	h.applyCommand(&kv.Command{Op: kv.OpDebit, Keys: key, Amount: 30, RequestID: []byte("d"), Retention: time.Hour})
	h.synchronizeArchive(0)
	h.applyCommand(&kv.Command{Op: kv.OpAuthorize, Keys: key, KeyOptions: []kv.KeyOption{{}}, Amount: 5, RequestID: []byte("h"), Retention: time.Hour, TTL: time.Hour})
	h.setValue("b", "plaintext")
	h.synchronizeArchive(0)
}

func (h *harness) enableEncryption() {
	identity, err := age.GenerateX25519Identity()
	require.NoError(h.t, err)
	h.Recipients, h.Identities = []age.Recipient{identity.Recipient()}, []age.Identity{identity}
}

func TestFormatVersion1IsRestored(t *testing.T) {
	h := newHarness(t)
	if h.Store = objectstore.Directory("testdata/format-1"); *rewritesFixture {
		h.writeSample()
	}
	selection, err := h.SelectInterval(h.ctx, Interval{Latest, Latest}, t.TempDir())
	require.NoError(t, err)
	defer selection.Close()
	require.Equal(t, "2027-01-09T13:06:40.007Z", selection.CompleteTime.String())
	actual := map[string]string{}
	for shard := range testShardCount {
		require.NoError(t, visitPartRecords(h.ctx, selection, shard, func(record kv.Record) error {
			if record.Kind == kv.RecordKey {
				actual[string(record.Key)] = string(record.Value)
			}
			return nil
		}))
	}
	require.Equal(t, map[string]string{"a": "65", "b": "plaintext"}, actual)
	assembled, err := selection.WriteBackup(h.ctx, t.TempDir(), 2)
	require.NoError(t, err)
	require.Contains(t, assembled.Manifest.DescribeContents(), "2 keys, 2 request IDs")
	require.Equal(t, "document", string(assembled.Manifest.Configuration))
}

func TestEveryDamageIsRefusedAndReported(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		h := newHarness(t)
		if isEncrypted {
			h.enableEncryption()
		}
		h.setValue("b", "1") // Each shard then has one base.
		h.writeSample()
		names, _ := h.store.ListObjects(h.ctx, "", "")
		requireRefusal := func(description string, targets ...Time) {
			for _, target := range targets {
				_, err := h.restoreHashes(target)
				require.Error(t, err, "%s, time %v", description, target)
			}
			report, err := (&Archive{Store: h.Store}).CheckObjects(h.ctx)
			require.NoError(t, err)
			require.False(t, slices.ContainsFunc(report.Restorable, func(i Interval) bool { return i.Last >= h.now }), description)
			require.True(t, len(report.Problems) > 0 || len(targets) == 1, description)
		}
		for nameIndex, name := range names {
			stored, _ := h.store.LoadAndDelete(name)
			requireRefusal(name+" is missing", h.now)
			other, _ := h.store.Load(names[(nameIndex+1)%len(names)])
			h.store.Store(name, other)
			requireRefusal(name+" is another object", h.now, Latest)
			for index := 0; index < len(stored.([]byte)); index += 5 {
				damaged := bytes.Clone(stored.([]byte))
				h.store.Store(name, damaged[:index])
				requireRefusal(fmt.Sprint(name, " ends at ", index), h.now, Latest)
				damaged[index] ^= 1
				h.store.Store(name, damaged)
				requireRefusal(fmt.Sprint(name, " differs at ", index), h.now, Latest)
			}
			h.store.Store(name, stored)
		}
		h.requireRestored(h.now, h.getHashes())
		h.store.Delete(formatSegmentName(2))
		requireRefusal("a middle segment is missing", h.now, Latest)
	}
}

func TestEncryptedArchiveResumesWithoutItsPrivateKey(t *testing.T) {
	h := newHarness(t)
	h.enableEncryption()
	identities := h.Identities
	h.Identities = nil
	h.writeSample()
	h.restartWriter()
	h.synchronizeArchive(h.now)
	for name, data := range h.store.Range {
		require.NotRegexp(t, "plaintext|document", string(data.([]byte)), name)
	}
	_, err := h.restoreHashes(Latest)
	require.ErrorContains(t, err, "--decryption-key-file")
	h.enableEncryption()
	_, err = h.restoreHashes(Latest)
	require.ErrorContains(t, err, "identity")
	h.Identities, h.Recipients = identities, nil
	h.requireRestored(Latest, h.getHashes())
	_, err = h.openWriter(h.ctx, testSource)
	require.ErrorContains(t, err, "encryption cannot be turned on or off")
}

func TestWriterRefusesOtherWritersIncarnationsAndHistories(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	first, firstSegment := h.writer, h.takeSegment()
	h.restartWriter()
	h.advanceTime(1)
	second := h.takeSegment()
	h.store.Store(second.name, second.data.Bytes())
	require.NoError(t, h.writer.storeSegment(h.ctx, second), "a retry after a lost reply")
	require.ErrorIs(t, first.storeSegment(h.ctx, firstSegment), errOtherWriter)
	require.ErrorIs(t, h.writer.addBatch(client.FeedBatch{Cursor: "2000000000001-9"}), errNewHistory)
	_, err := h.openWriter(h.ctx, Source{ClusterID: "test", Origin: 8})
	require.ErrorContains(t, err, "use a new location")
}

func TestLatestSkipsABaseThatNoSegmentConfirms(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	expected := h.getHashes()
	h.setValue("b", "later")
	h.storeBases(h.now)
	h.requireRestored(Latest, expected)
}

func TestRetentionDeletesOldObjectsAndLostBasesAreReplaced(t *testing.T) {
	h := newHarness(t)
	for range 6 {
		h.setValue("a", "1")
		h.synchronizeArchive(h.now)
	}
	require.NoError(t, h.writer.deleteExpired(h.ctx, h.now-3))
	actual, err := h.CheckObjects(h.ctx)
	require.NoError(t, err)
	require.Equal(t, &Report{Source: testSource, BaseCount: 3 * testShardCount, SegmentCount: 3, Restorable: []Interval{{h.now - 4, h.now}}}, actual)
	numbers, _ := h.listSegments(h.ctx, 1)
	require.Equal(t, []uint64{3, 4, 5, 6}, numbers)

	names, _ := h.store.ListObjects(h.ctx, baseDirectory, "")
	for _, name := range names {
		h.store.Delete(name)
	}
	require.NoError(t, h.writer.forgetMissingBases(h.ctx))
	h.synchronizeArchive(0)
	h.requireRestored(Latest, h.getHashes())
}

func TestChangesUpToLatestRefuseAGap(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	startTime := h.now
	for index := range 5 {
		h.setValue("b", strings.Repeat(fmt.Sprint(index), kv.MinFeedCapacity/2))
	}
	require.Equal(t, 1, h.synchronizeArchive(0))
	selection, err := h.SelectInterval(h.ctx, Interval{startTime, Latest}, t.TempDir())
	require.NoError(t, err)
	defer selection.Close()
	require.ErrorContains(t, selection.VisitChanges(h.ctx, startTime, func(int, *kv.FeedRecord) error { return nil }), "has a gap")
}

func TestLeaderClockErrors(t *testing.T) {
	h := newHarness(t)
	h.writeSample()
	h.leaderSkew = 3_600_000
	h.setValue("b", "ahead")
	h.synchronizeArchive(0)
	h.requireRestored(h.now, h.getHashes())

	h.advanceTime(100)
	h.leaderSkew = 0
	h.setValue("b", "first")
	h.leaderSkew = -50
	h.setValue("b", "second")
	h.synchronizeArchive(0)
	_, err := h.restoreHashes(h.now - 20)
	require.ErrorContains(t, err, "is ambiguous")
	h.requireRestored(h.now, h.getHashes())

	// The sample's request IDs must not expire, although the last record seems two hours old.
	h.leaderSkew = -7_200_000
	h.setValue("{a}1", "behind")
	h.synchronizeArchive(0)
	h.requireRestored(Latest, h.getHashes())
}

// FuzzDecodeSegment also wraps its input in valid checksums, which mutations alone would never pass.
func FuzzDecodeSegment(f *testing.F) {
	data, err := os.ReadFile("testdata/format-1/" + formatSegmentName(3))
	require.NoError(f, err)
	sample, stored, err := readHeader(bytes.NewReader(data))
	require.NoError(f, err)
	require.NoError(f, sample.readSections(stored, nil))
	f.Add(headerFields.AppendFields(nil, sample), slices.Concat(sample.sections[0].records, sample.sections[1].records))
	f.Add([]byte{}, data)
	f.Fuzz(func(t *testing.T, fields, payload []byte) {
		_, _, _ = readHeader(bytes.NewReader(payload))
		expected, reader := header{}, wire.NewReader(fields)
		if headerFields.ReadFields(&reader, &expected); reader.Finish() != nil || expected.isEncrypted {
			return
		}
		var object bytes.Buffer
		require.NoError(t, writeObject(&object, expected, bytes.NewReader(payload), nil))
		actual, stored, err := readHeader(&object)
		require.NoError(t, err)
		require.Equal(t, expected, *actual)
		if actual.readSections(stored, nil) != nil {
			return
		}
		for _, part := range actual.sections {
			decodedSize := 0
			_ = part.visitRecords(func(record *kv.FeedRecord) error { decodedSize += 1 + len(record.Encoded); return nil })
			require.LessOrEqual(t, decodedSize, part.size)
		}
	})
}

// TestMain fixes the seed of the property test. The flag -rapid.seed overrides it.
func TestMain(m *testing.M) {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.nofailfile", "true")); err != nil {
		panic(err)
	}
	m.Run()
}

// visitPartRecords visits the header, the trailer and the current records of a part.
func visitPartRecords(ctx context.Context, selection *Selection, partIndex int, visit func(kv.Record) error) error {
	return selection.VisitChunks(ctx, partIndex, func(chunk []byte) error {
		return kv.DecodeSnapshotChunk(chunk, func(record kv.Record) error {
			if record.Kind != kv.RecordHeader && record.Kind != kv.RecordTrailer && !selection.GetSlots(partIndex).Contains(record.GetSlot()) {
				return nil
			}
			return visit(record)
		})
	})
}
