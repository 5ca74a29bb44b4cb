//go:build !defects

package defect

// Sealed is empty, so that the compiler removes every SealedDefect.
const Sealed SealedDefect = ""
