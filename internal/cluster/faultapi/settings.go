// Package faultapi defines the faults that a node with --enable-faults accepts on its admin port.
package faultapi

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// SealCostVariable names the environment variable that replaces kv.ComputeSealCost, so that a short test reaches files of request IDs.
const SealCostVariable = "LEASEKV_SEAL_COST"

// Limits of Settings.
const (
	MaxLinkRuleCount = 256
	// MaxDelay bounds LoopLag, Delay and Jitter.
	MaxDelay = time.Minute
	// MaxClockStep bounds the sum of the steps, and that of the pauses, of one clock source.
	MaxClockStep = 365 * 24 * time.Hour
	// MaxClockSkew bounds the skew from above: the clock then runs at 11 times the real rate.
	MaxClockSkew = 10.0
)

// ErrInvalidSettings is the class of the errors of Settings.Validate.
var ErrInvalidSettings = errors.New("invalid fault settings")

// Settings is the whole fault state of one node. The zero value injects nothing.
type Settings struct {
	// RawClock applies to CLOCK_MONOTONIC_RAW and BootClock to CLOCK_BOOTTIME.
	RawClock  ClockSettings `json:"raw_clock,omitzero"`
	BootClock ClockSettings `json:"boot_clock,omitzero"`
	// LoopLag is a sleep in every iteration of the event loop, directly before its writes.
	LoopLag time.Duration `json:"loop_lag_ns,omitzero"`
	Disk    DiskSettings  `json:"disk,omitzero"`
	// Links apply to peer frames, hints included, and never to clients or the admin port.
	// The effects of all rules that match a frame add up.
	Links []LinkRule `json:"links,omitempty"`
	// AreClientsCut silently stops all traffic of the client port.
	AreClientsCut bool `json:"are_clients_cut,omitzero"`
}

// ClockSettings distorts one clock source.
type ClockSettings = clock.Distortion

// DiskSettings are the faults of the node's data directory.
type DiskSettings struct {
	// IsStalled holds writes and syncs until it is cleared.
	IsStalled bool `json:"is_stalled,omitzero"`
	// IsFailing fails the next write or sync, which ends the process. The restarted process clears it.
	IsFailing bool `json:"is_failing,omitzero"`
	// DropsUnsyncedWrites makes a kill lose the writes that were not synced, as a power loss does.
	DropsUnsyncedWrites bool `json:"drops_unsynced_writes,omitzero"`
	// Delay is added to each disk operation.
	Delay time.Duration `json:"delay_ns,omitzero"`
}

// Direction selects the frames of a link, as seen from the node that holds the rule.
type Direction string

// The values of Direction. The empty value means DirectionBoth.
const (
	DirectionBoth Direction = "both"
	DirectionIn   Direction = "in"
	DirectionOut  Direction = "out"
)

// LinkRule disturbs the frames between this node and some of its peers.
type LinkRule struct {
	// Peers lists the nodes at the other end. An empty list matches every node.
	Peers     []raft.NodeID `json:"peers,omitempty"`
	Direction Direction     `json:"direction,omitempty"`
	// IsCut drops every frame.
	IsCut bool `json:"is_cut,omitzero"`
	// Delay holds every frame, and preserves their order.
	Delay time.Duration `json:"delay_ns,omitzero"`
	// Jitter holds each frame for a further random time up to this value, which reorders frames.
	Jitter time.Duration `json:"jitter_ns,omitzero"`
	// Loss and Duplication are probabilities for each frame, from 0 to 1.
	Loss        float64 `json:"loss,omitzero"`
	Duplication float64 `json:"duplication,omitzero"`
}

func (r *LinkRule) MatchesFrame(peer raft.NodeID, direction Direction) bool {
	return (r.Direction == direction || r.Direction == DirectionBoth || r.Direction == "") &&
		(len(r.Peers) == 0 || slices.Contains(r.Peers, peer))
}

// IsZero reports whether the settings inject nothing.
func (s Settings) IsZero() bool {
	return s.RawClock == ClockSettings{} && s.BootClock == ClockSettings{} && s.LoopLag == 0 && s.Disk == DiskSettings{} && len(s.Links) == 0 && !s.AreClientsCut
}

// Validate returns an error that names each value that is out of range.
func (s Settings) Validate() error {
	if err := checkRange("number of links", len(s.Links), 0, MaxLinkRuleCount); err != nil {
		return err
	}
	errs := []error{
		checkRange("raw_clock skew", s.RawClock.Skew, -1, MaxClockSkew),
		checkRange("raw_clock step", s.RawClock.Step, 0, MaxClockStep),
		checkRange("raw_clock pause", s.RawClock.Pause, 0, MaxClockStep),
		checkRange("boot_clock skew", s.BootClock.Skew, -1, MaxClockSkew),
		checkRange("boot_clock step", s.BootClock.Step, 0, MaxClockStep),
		checkRange("boot_clock pause", s.BootClock.Pause, 0, MaxClockStep),
		checkRange("disk delay", s.Disk.Delay, 0, MaxDelay),
		checkRange("loop_lag", s.LoopLag, 0, MaxDelay),
	}
	for _, rule := range s.Links {
		if !slices.Contains([]Direction{"", DirectionBoth, DirectionIn, DirectionOut}, rule.Direction) {
			errs = append(errs, fmt.Errorf("%w: direction %q must be both, in or out", ErrInvalidSettings, rule.Direction))
		}
		errs = append(errs, checkRange("delay", rule.Delay, 0, MaxDelay), checkRange("jitter", rule.Jitter, 0, MaxDelay),
			checkRange("loss", rule.Loss, 0, 1), checkRange("duplication", rule.Duplication, 0, 1))
	}
	return errors.Join(errs...)
}

func checkRange[T int | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%w: %s %v must be from %v to %v", ErrInvalidSettings, name, value, minimum, maximum)
}

// Counters show that faults took effect. They start at zero in each process.
type Counters struct {
	// RawClockOffset and BootClockOffset are the node's clock minus the host's.
	RawClockOffset   time.Duration `json:"raw_clock_offset_ns"`
	BootClockOffset  time.Duration `json:"boot_clock_offset_ns"`
	LaggedIterations uint64        `json:"lagged_iterations"`
	// FaultedDiskOperations counts the disk operations that were stalled, failed or kept unsynced.
	FaultedDiskOperations uint64       `json:"faulted_disk_operations"`
	Inbound               LinkCounters `json:"inbound"`
	Outbound              LinkCounters `json:"outbound"`
}

// LinkCounters count the frames of one direction by the fault that affected them.
type LinkCounters struct {
	Cut        uint64 `json:"cut"`
	Lost       uint64 `json:"lost"`
	Delayed    uint64 `json:"delayed"`
	Duplicated uint64 `json:"duplicated"`
	Reordered  uint64 `json:"reordered"`
}

// Status is the fault state of a node together with its effects.
type Status struct {
	Settings Settings `json:"settings"`
	Counters Counters `json:"counters"`
}
