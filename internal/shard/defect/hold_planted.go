//go:build defects

package defect

// SettlementOutlivedByHold remembers a capture or void that leaves its hold open only for the retention.
var SettlementOutlivedByHold bool

var _ = addSwitches(map[string]*bool{"settlement-outlived-by-hold": &SettlementOutlivedByHold})
