//go:build !defects

package defect

// InitialSlotsKept is described in slots_planted.go.
const InitialSlotsKept = false
