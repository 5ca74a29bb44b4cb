//go:build !defects

package defect

// The switches of the change feed. See feed_planted.go for the effect of each.
const (
	FeedOmitsDeclines          = false
	FeedOmitsOverwrittenExpiry = false
	FeedSkipsTrimmed           = false
	FeedIgnoresHistory         = false
)
