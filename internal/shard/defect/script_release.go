//go:build !defects

package defect

// The switches of scripts. See script_planted.go for the effect of each.
const (
	EffectsAreUnconditional = false
	EffectsIgnoreExpiry     = false
)
