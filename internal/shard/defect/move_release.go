//go:build !defects

package defect

// Move is the planted defect of slot moves, if any.
const Move MoveDefect = ""
