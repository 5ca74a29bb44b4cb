package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamWithoutAShardAcceptsOnlyItsEnd(t *testing.T) {
	retiredEnd, otherHistory := FeedID{History: 7, Number: 5}, FeedID{History: 9, Number: 1}
	for _, test := range []struct {
		stream   FeedStream
		cursor   FeedID
		expected error
	}{
		{FeedStream{RetiredEnd: retiredEnd}, retiredEnd, nil},
		{FeedStream{RetiredEnd: retiredEnd}, FeedOldest, nil},
		{FeedStream{RetiredEnd: retiredEnd}, FeedBeginning, ErrFeedTrimmed},
		{FeedStream{RetiredEnd: retiredEnd}, FeedID{History: 7, Number: 4}, ErrFeedTrimmed},
		{FeedStream{RetiredEnd: retiredEnd}, otherHistory, ErrFeedForeign},
		// The shard may have started, and issued this cursor.
		{FeedStream{RetiredEnd: retiredEnd, IsStarting: true}, otherHistory, ErrFeedUnknown},
		{FeedStream{RetiredEnd: FeedBeginning, IsStarting: true}, otherHistory, ErrFeedUnknown},
		{FeedStream{RetiredEnd: FeedBeginning, IsStarting: true}, FeedBeginning, nil},
	} {
		require.ErrorIs(t, test.stream.ReadRecords(test.cursor, nil), test.expected, "%+v", test)
	}
}
