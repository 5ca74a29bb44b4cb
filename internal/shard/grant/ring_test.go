package grant

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestSegment(t *testing.T) *Segment {
	segment, err := NewSegment(make([]byte, SegmentSize))
	require.NoError(t, err)
	return segment
}

func newTestRecord(number int) []byte { return bytes.Repeat([]byte{byte(number)}, 1+number*977%9000) }

func TestEveryPublishedRecordPrecedesTheClose(t *testing.T) {
	for closingCount := range 100 {
		segment, publishedCount := newTestSegment(t), make(chan int)
		go func() {
			count := 0
			for ; !segment.IsClosed(); runtime.Gosched() {
				if segment.Published.PublishRecord(newTestRecord(count)) {
					count++
				}
			}
			publishedCount <- count
		}()
		consumedCount := 0
		for ; !segment.IsClosed() || !segment.Published.IsEmpty(); runtime.Gosched() {
			if consumedCount == closingCount {
				segment.Close()
			}
			if !segment.Published.IsEmpty() {
				actual, err := segment.Published.ConsumeRecord(nil)
				require.NoError(t, err)
				require.Equal(t, newTestRecord(consumedCount), actual)
				consumedCount++
			}
		}
		require.Equal(t, <-publishedCount, consumedCount)
	}
}

func TestDamagedLengthIsAnError(t *testing.T) {
	ring := &newTestSegment(t).Submitted
	require.True(t, ring.PublishRecord([]byte("record")))
	ring.data[3] ^= 0x80
	_, err := ring.ConsumeRecord(nil)
	require.ErrorContains(t, err, "does not fit")
}
