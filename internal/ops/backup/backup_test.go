package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var allSlots = slot.NewEvenMap(1).GetSlots(0)

func formatKey(index int) []byte { return fmt.Appendf(nil, "key-%d", index) }

// getLifetime gives the TTL of a key and the retention of its request ID, in order of index.
func getLifetime(index int) time.Duration { return time.Duration(index+1) * time.Minute }

// encodeShard returns a shard file with those of keyCount keys that belong to slots.
func encodeShard(t testing.TB, keyCount int, slots slot.Set, logTime raft.LogTime) []byte {
	state := kv.NewSeededState(1)
	defer state.Close()
	state.AdvanceTime(logTime)
	for index := range keyCount {
		if keys := [][]byte{formatKey(index)}; slots.Contains(slot.ComputeSlot(keys[0])) {
			for _, command := range []kv.Command{
				{Op: kv.OpSet, Keys: keys, Values: [][]byte{[]byte("10")}, TTL: getLifetime(index)},
				{Op: kv.OpDebit, Keys: keys, Amount: 3, RequestID: []byte("id"), Retention: getLifetime(index)},
			} {
				require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
			}
		}
	}
	var output bytes.Buffer
	require.NoError(t, writeState(&output, state, shardfile.Header{Index: 7, LogTime: logTime}))
	return output.Bytes()
}

// writeBackup gives each shard another log time.
func writeBackup(t testing.TB, keyCount, shardCount int) (directory string) {
	directory = t.TempDir()
	manifest := &Manifest{FormatVersion: formatVersion, ClusterID: "blue"}
	for shard := range shardCount {
		slots := slot.NewEvenMap(shardCount).GetSlots(shard)
		data := encodeShard(t, keyCount, slots, raft.LogTime(shard*7%5)*raft.LogTime(time.Hour+123))
		summary, err := summarizeShard(t.Context(), bytes.NewReader(data), slots)
		require.NoError(t, errors.Join(err, os.WriteFile(getShardPath(directory, shard), data, fileMode)))
		manifest.Shards = append(manifest.Shards, summary)
	}
	data, err := formatManifest(manifest)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, manifestName), data, fileMode)))
	return directory
}

func loadState(input io.Reader, state *kv.State) (shardfile.Header, error) {
	reader, err := shardfile.NewReader(input)
	if err != nil {
		return shardfile.Header{}, err
	}
	return reader.Header, reader.VisitChunks(state.RestoreChunk)
}

func TestReshardingKeepsEveryKeyRequestIDAndLifetime(t *testing.T) {
	const keyCount = 300
	source, err := OpenBackup(t.Context(), writeBackup(t, keyCount, 5))
	require.NoError(t, err)
	for _, shardCount := range []int{1, 2, 5, 7, 64} {
		for shard := range shardCount {
			slots, state := slot.NewEvenMap(shardCount).GetSlots(shard), kv.NewSeededState(2)
			var header shardfile.Header
			require.NoError(t, source.readSlots(t.Context(), slots, func(input io.Reader) (err error) {
				header, err = loadState(input, state)
				return err
			}))
			var indexes []int
			for index := range keyCount {
				if slots.Contains(slot.ComputeSlot(formatKey(index))) {
					indexes = append(indexes, index)
				}
			}
			for position, index := range indexes {
				expectedCount := len(indexes) - position
				// The previous request ID has expired by now, and this one has not.
				state.AdvanceTime(header.LogTime.AddDuration(getLifetime(index) - time.Millisecond))
				value, _ := state.GetValue(formatKey(index))
				ttl, _ := state.GetTTL(formatKey(index))
				if string(value) != "7" || ttl < time.Millisecond || ttl > 3*time.Millisecond || state.CountKeys() != expectedCount || state.CountRequestIDs() != expectedCount {
					t.Fatalf("shard %d of %d, key %d: expected 7, a TTL of 1ms and %d keys and IDs, actual %q, %v, %d and %d",
						shard, shardCount, index, expectedCount, value, ttl, state.CountKeys(), state.CountRequestIDs())
				}
			}
			state.Close()
		}
	}
}

func TestEveryDamageToABackupIsFoundOrHarmless(t *testing.T) {
	directory := writeBackup(t, 4, 1)
	expected, err := OpenBackup(t.Context(), directory)
	require.NoError(t, err)
	for _, path := range []string{getShardPath(directory, 0), filepath.Join(directory, manifestName)} {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		variants := [][]byte{append(bytes.Clone(original), 0)}
		for offset := range original {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1 << (offset % 8)
			variants = append(variants, flipped, original[:offset])
		}
		for _, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, fileMode))
			// JSON has insignificant bytes, such as the last newline and the case of a field name.
			actual, err := OpenBackup(t.Context(), directory)
			if err == nil && (!strings.HasSuffix(path, ".json") || fmt.Sprint(actual.Manifest) != fmt.Sprint(expected.Manifest)) {
				t.Fatalf("%s: expected an error for %q", path, variant)
			}
		}
		require.NoError(t, os.WriteFile(path, original, fileMode))
	}
}

func TestInvalidBackupsNameTheCause(t *testing.T) {
	for expected, damage := range map[string]func(directory string) error{
		"is not a complete backup": func(directory string) error { return os.Remove(filepath.Join(directory, manifestName)) },
		"shard-00001.lkv: no such": func(directory string) error { return os.Remove(getShardPath(directory, 1)) },
		"outside the shard's slots": func(directory string) error {
			return os.WriteFile(getShardPath(directory, 0), encodeShard(t, 20, slot.NewEvenMap(2).GetSlots(1), 0), fileMode)
		},
		"but manifest.json lists": func(directory string) error {
			return os.Rename(getShardPath(writeBackup(t, 10, 2), 1), getShardPath(directory, 1))
		},
		"format_version 5 is not": func(directory string) error {
			return os.WriteFile(filepath.Join(directory, manifestName), []byte(`{"format_version": 5, "shards": 5}`), fileMode)
		},
	} {
		directory := writeBackup(t, 20, 2)
		require.NoError(t, damage(directory))
		if _, actual := OpenBackup(t.Context(), directory); !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func TestManifestMayHaveCRLFAndAByteOrderMark(t *testing.T) {
	data, err := os.ReadFile(filepath.Join(writeBackup(t, 4, 1), manifestName))
	require.NoError(t, err)
	_, err = parseManifest([]byte("\uFEFF" + strings.ReplaceAll(string(data), "\n", "\r\n")))
	require.NoError(t, err)
}

func FuzzManifest(f *testing.F) {
	data, err := os.ReadFile(filepath.Join(writeBackup(f, 4, 2), manifestName))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		checkManifest(t, data)
		var unchecked Manifest
		if json.Unmarshal(data, &unchecked) != nil {
			return
		}
		if withValidChecksum, err := formatManifest(&unchecked); err == nil {
			checkManifest(t, withValidChecksum)
		}
	})
}

// checkManifest verifies that a manifest that parses keeps its checksum when it is formatted again.
func checkManifest(t *testing.T, data []byte) {
	manifest, err := parseManifest(data)
	if err != nil {
		return
	}
	expected := manifest.Checksum
	if _, err := formatManifest(manifest); err != nil || manifest.Checksum != expected {
		t.Fatalf("expected checksum %s, actual %s and error %v", expected, manifest.Checksum, err)
	}
}

// FuzzShardFile parses data as a whole file, and as the only chunk of a file with valid checksums.
func FuzzShardFile(f *testing.F) {
	file := encodeShard(f, 4, allSlots, 0)
	f.Add(file)
	reader, err := shardfile.NewReader(bytes.NewReader(file))
	require.NoError(f, err)
	require.NoError(f, reader.VisitChunks(func(chunk []byte) error { f.Add(bytes.Clone(chunk)); return nil }))
	f.Fuzz(func(t *testing.T, data []byte) {
		var framed bytes.Buffer
		source := bytes.NewReader(data)
		require.NoError(t, shardfile.WriteChunks(&framed, shardfile.Header{}, func() ([]byte, error) {
			chunk := make([]byte, min(len(data), shardfile.MaxChunkSize))
			size, err := source.Read(chunk)
			return chunk[:size], err
		}))
		for _, input := range [][]byte{data, framed.Bytes()} {
			checkShardFile(t, input)
		}
	})
}

// checkShardFile verifies that merging a file that passes verification adds no more than it counted.
func checkShardFile(t *testing.T, input []byte) {
	summary, err := summarizeShard(context.Background(), bytes.NewReader(input), allSlots)
	if err != nil {
		return
	}
	reader, err := shardfile.NewReader(bytes.NewReader(input))
	require.NoError(t, err)
	state := kv.NewSeededState(1)
	defer state.Close()
	// Only a duplicate makes the merge fail.
	err = mergeRecords(context.Background(), state, []*recordCursor{{reader: reader, slots: allSlots, timeShift: raft.LogTime(time.Hour)}})
	if err != nil && !strings.Contains(err.Error(), "occurs twice") || summary.Size != int64(len(input)) ||
		int64(state.CountKeys()) > summary.KeyCount || int64(state.CountRequestIDs()) > summary.RequestIDCount {
		t.Fatalf("expected %+v, actual %d bytes, %d keys, %d request IDs and error %v", summary, len(input), state.CountKeys(), state.CountRequestIDs(), err)
	}
}
