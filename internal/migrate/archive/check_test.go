package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckReportsAGapBeforeAndAfterItsEnd(t *testing.T) {
	h := newHarness(t)
	requireGaps := func(expected ...Interval) {
		report, err := h.CheckObjects(h.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Equal(t, expected, report.Gaps)
	}
	h.setValue("a", "100")
	h.synchronizeArchive(0)
	requireGaps()

	firstLostTime := h.now + 1
	h.epochKey++
	h.advanceTime(10)
	h.readFeeds()
	h.flushSegment()
	requireGaps(Interval{firstLostTime, Latest})

	h.synchronizeArchive(0)
	requireGaps(Interval{firstLostTime, h.now - 1})
}
