package adminapi

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
)

const (
	// MachineReportInterval separates the reports of a supervisor, which sends each to the next node of the configuration group.
	MachineReportInterval = time.Second
	// MaxMachineReportAge is the time for which a node keeps a report. It covers the timeouts of two silent nodes of the group.
	MaxMachineReportAge = 6 * time.Second
)

// MachineReport is a supervisor's heartbeat. A machine without nodes may have no port that responds.
type MachineReport struct {
	Machine string `json:"machine"`
	// Revision is that of the stored document. It stays behind while the disk is full or stalled.
	Revision configuration.Revision `json:"revision"`
	// SpareMemoryBytes is the available memory beyond the reserve. It is negative within that.
	SpareMemoryBytes int64 `json:"spare_memory_bytes"`
	// AvailableDiskBytes is that of the data directory.
	AvailableDiskBytes int64 `json:"available_disk_bytes"`
	// HasObsoleteDirectories is false once the machine has deleted those that Revision lists as deletable.
	HasObsoleteDirectories bool `json:"has_obsolete_directories,omitempty"`
	// Age is set by the receiver.
	Age time.Duration `json:"age_ns,omitempty"`
}
