//go:build defects

package defect

// Sealed is the planted SealedDefect, or empty.
var Sealed SealedDefect
