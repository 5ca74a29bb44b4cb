//go:build defects

package defect

var (
	// EffectsAreUnconditional runs a script without waiting for other writes of its keys, and applies its effects unchecked.
	EffectsAreUnconditional bool
	// EffectsIgnoreExpiry lets the entry of a script's effects have a time at which a key that it has read has expired.
	EffectsIgnoreExpiry bool
)

var _ = addSwitches(map[string]*bool{
	"effects-are-unconditional": &EffectsAreUnconditional,
	"effects-ignore-expiry":     &EffectsIgnoreExpiry,
})
