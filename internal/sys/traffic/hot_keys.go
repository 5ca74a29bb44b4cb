package traffic

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// MaxHotKeyCount bounds a list of hot keys.
	MaxHotKeyCount = 20
	// MaxSampleAge is the longest period that the rate of a hot key covers.
	MaxSampleAge = 10 * time.Second
	// minSampleCount excludes the keys that were sampled by chance.
	minSampleCount = 4
)

type keySample struct {
	time clock.Instant
	// checksum distinguishes the keys that share a prefix of MaxNameSize. It is 0 for a shorter key.
	checksum uint32
	size     uint16
	kind     Kind
	prefix   [MaxNameSize]byte
}

func (r *Recorder) addSample(kind Kind, key []byte, now clock.Instant) {
	sample := &r.samples[r.sampleCount%sampleCapacity]
	r.sampleCount++
	suffix := key[copy(sample.prefix[:], key):]
	sample.time, sample.checksum, sample.size, sample.kind = now, crc32.ChecksumIEEE(suffix), uint16(len(key)), kind
}

// KeyName holds arbitrary bytes. It is printed and encoded as a Go string literal of printable ASCII
// characters, so that a key cannot control a terminal or imitate another key.
type KeyName string

func (n KeyName) String() string { return strconv.QuoteToASCII(string(n)) }

// MarshalText implements encoding.TextMarshaler.
func (n KeyName) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *KeyName) UnmarshalText(text []byte) error {
	name, err := strconv.Unquote(string(text))
	*n = KeyName(name)
	return err
}

// Key identifies a key of Size bytes by its first MaxNameSize bytes and the checksum of the others.
type Key struct {
	Name           KeyName `json:"name"`
	Size           int     `json:"size"`
	SuffixChecksum uint32  `json:"suffix_checksum,omitzero"`
}

// FormatName returns the quoted name, and the size of a key that is truncated.
func (k Key) FormatName() string {
	if k.Size > len(k.Name) {
		return k.Name.String() + "... (" + strconv.Itoa(k.Size) + " bytes)"
	}
	return k.Name.String()
}

// HotKey holds the estimated accesses per second to one key.
type HotKey struct {
	Key
	ReadRate  float64 `json:"reads_per_second"`
	WriteRate float64 `json:"writes_per_second"`
}

// CompareHotKeys orders keys by descending rate.
func CompareHotKeys(a, b HotKey) int {
	return cmp.Or(cmp.Compare(b.ReadRate+b.WriteRate, a.ReadRate+a.WriteRate), cmp.Compare(a.Name, b.Name))
}

// ListHotKeys returns the keys with the highest total rates in recorders. It allocates for each sample,
// so call it away from the recording threads, with copies.
func ListHotKeys(recorders ...*Recorder) []HotKey {
	return listHotKeys(readWallClock(), recorders)
}

func listHotKeys(now clock.Instant, recorders []*Recorder) []HotKey {
	totals, sampleCounts := map[Key]HotKey{}, map[Key]int{}
	for _, sample := range listSamples(now, recorders) {
		total := totals[sample.Key]
		totals[sample.Key] = HotKey{sample.Key, total.ReadRate + sample.ReadRate, total.WriteRate + sample.WriteRate}
		sampleCounts[sample.Key]++
	}
	maps.DeleteFunc(totals, func(key Key, _ HotKey) bool { return sampleCounts[key] < minSampleCount })
	return slices.SortedFunc(maps.Values(totals), CompareHotKeys)[:min(len(totals), MaxHotKeyCount)]
}

// ListSamples returns each recent sample with the rate that it stands for. The rules of ListHotKeys apply.
func ListSamples(recorders ...*Recorder) []HotKey { return listSamples(readWallClock(), recorders) }

func listSamples(now clock.Instant, recorders []*Recorder) (samples []HotKey) {
	for _, recorder := range recorders {
		period := recorder.getPeriod(now)
		for _, sample := range recorder.samples[:min(recorder.sampleCount, sampleCapacity)] {
			if age := now.Sub(sample.time); age < 0 || age > period {
				continue
			}
			listed := HotKey{Key: Key{KeyName(sample.prefix[:min(sample.size, MaxNameSize)]), int(sample.size), sample.checksum}}
			if rate := meanSampleInterval / period.Seconds(); sample.kind == Write {
				listed.WriteRate = rate
			} else {
				listed.ReadRate = rate
			}
			samples = append(samples, listed)
		}
	}
	return samples
}

// getPeriod returns the time before now for which no sample has been overwritten, up to MaxSampleAge.
func (r *Recorder) getPeriod(now clock.Instant) time.Duration {
	if r.sampleCount < sampleCapacity {
		return MaxSampleAge
	}
	return min(max(now.Sub(r.samples[r.sampleCount%sampleCapacity].time), time.Microsecond), MaxSampleAge)
}
