//go:build defects

package defect

// InitialSlotsKept lets the epoch of a recover serve the slots of an initial slot table, although its log may lack a move.
var InitialSlotsKept bool

var _ = addSwitches(map[string]*bool{"initial-slots-kept": &InitialSlotsKept})
