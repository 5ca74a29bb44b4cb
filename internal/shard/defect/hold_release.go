//go:build !defects

package defect

// SettlementOutlivedByHold is described in hold_planted.go.
const SettlementOutlivedByHold = false
