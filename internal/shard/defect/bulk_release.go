//go:build !defects

package defect

// PacedWriteIsOvertaken is explained in bulk_planted.go.
const PacedWriteIsOvertaken = false
