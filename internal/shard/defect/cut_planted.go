//go:build defects

package defect

// Cut is the planted defect of cuts, if any.
var Cut CutDefect
