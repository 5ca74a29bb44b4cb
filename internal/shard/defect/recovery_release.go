//go:build !defects

package defect

// The switches of restart and catch-up. See recovery_planted.go for the effect of each.
const (
	StoredLogKeepsReplaced = false
	DroppedStateUsed       = false
	PreviewOmitsLog        = false
)
