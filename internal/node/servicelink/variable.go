package servicelink

import (
	"cmp"
	"os"
)

// Variable names the environment variable that selects the parts of the machine service (supervisor.ServiceVariable).
const Variable = "LEASEKV_MACHINE_SERVICE"

// The values of Variable.
const (
	ModeOff = "0"
	// ModeReads only answers reads from the memory of the machine's leaders.
	ModeReads = "reads"
	// ModeFull also stores and replicates entries.
	ModeFull = "1"
	// DefaultMode applies if Variable is empty.
	DefaultMode = ModeFull
)

// GetMode returns the value of Variable for this process.
func GetMode() string { return cmp.Or(os.Getenv(Variable), DefaultMode) }

// IsLogEnabled reports whether the service of this process stores and replicates entries, besides answering reads.
func IsLogEnabled() bool { return GetMode() == ModeFull }

// IsSequencingEnabled reports whether a leader lets its service append writes (journal/sequencing.md).
func IsSequencingEnabled() bool { return os.Getenv("LEASEKV_SEQUENCING") != "0" }
