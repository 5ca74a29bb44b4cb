//go:build defects

package defect

var (
	// FeedOmitsDeclines adds no record for a declined debit.
	FeedOmitsDeclines bool
	// FeedOmitsOverwrittenExpiry overwrites an expired key without a record of its expiry.
	FeedOmitsOverwrittenExpiry bool
	// FeedSkipsTrimmed continues a trimmed cursor at the oldest record.
	FeedSkipsTrimmed bool
	// FeedIgnoresHistory accepts the cursor of a record that a new epoch has discarded.
	FeedIgnoresHistory bool
)

var _ = addSwitches(map[string]*bool{
	"feed-omits-declines":           &FeedOmitsDeclines,
	"feed-omits-overwritten-expiry": &FeedOmitsOverwrittenExpiry,
	"feed-skips-trimmed":            &FeedSkipsTrimmed,
	"feed-ignores-history":          &FeedIgnoresHistory,
})
