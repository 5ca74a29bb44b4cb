//go:build defects

package defect

// PacedWriteIsOvertaken lets a gateway choose between the paced connection and the others for each write of a slot.
var PacedWriteIsOvertaken bool
