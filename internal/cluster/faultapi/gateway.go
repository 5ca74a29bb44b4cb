package faultapi

import "time"

// GatewayFaults is the whole fault state of a machine's gateway. Its supervisor keeps it across restarts of the gateway.
type GatewayFaults struct {
	IsPaused bool `json:"is_paused,omitzero"`
	// IsKilled sends SIGKILL once, and is not kept. IsHeld postpones the next start.
	IsKilled bool `json:"is_killed,omitzero"`
	IsHeld   bool `json:"is_held,omitzero"`
	// IsCut silently stops all traffic with clients and nodes.
	IsCut   bool          `json:"is_cut,omitzero"`
	LoopLag time.Duration `json:"loop_lag_ns,omitzero"`
	// CutMachines silently stops the connections that the gateway opens to the nodes and gateways of those machines.
	CutMachines []string `json:"cut_machines,omitempty"`
	// IsClockStopped stops the clocks with which the gateway checks the leases of its machine's leaders.
	IsClockStopped bool `json:"is_clock_stopped,omitzero"`
}

// Validate returns an error if a value is out of range.
func (f GatewayFaults) Validate() error { return checkRange("loop_lag", f.LoopLag, 0, MaxDelay) }
