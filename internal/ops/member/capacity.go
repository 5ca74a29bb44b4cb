package member

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// A node of a shard whose data has size S takes these amounts (docs/operations.md).
const (
	// The memory is S*memoryPercent/100 + processSize. The percentage covers the checksums.
	memoryPercent, processSize = 125, 16 << 20
	// The disk space is S*diskFactor + minDiskSize. The factor covers two snapshots and the log.
	diskFactor, minDiskSize = 3, 100 << 20
)

// capacity accounts for the memory and the disk space that planned nodes will take. A nil capacity is unlimited.
type capacity struct {
	reports map[string]adminapi.MachineReport
	// dataSizes is indexed by shard.
	dataSizes []int64
	// reserved is indexed by the normalized host, because its machines may share both resources.
	reserved map[string]resourceSizes
}

type resourceSizes struct{ memory, disk int64 }

// newCapacity reserves the whole size of each learner and planned node of document, whatever it has received so far.
func newCapacity(document *configuration.Document, reports map[string]adminapi.MachineReport, dataSizes map[int]int64) *capacity {
	c := &capacity{reports: reports, reserved: map[string]resourceSizes{}}
	for shard := range document.Shards {
		c.dataSizes = append(c.dataSizes, dataSizes[shard])
	}
	for _, node := range document.ListPossibleNodes() {
		if configuration.IsGroupNode(node.ID) {
			continue
		}
		if member := document.FindLayout(node.Shard).FindNode(node.ID); member == nil || member.IsLearner {
			c.reserveNode(node.Shard, node.Host)
		}
	}
	return c
}

func (c *capacity) addNode(shard int, host string) resourceSizes {
	sizes, dataSize := c.reserved[topology.NormalizeHost(host)], c.dataSizes[shard]
	return resourceSizes{sizes.memory + dataSize*memoryPercent/100 + processSize, sizes.disk + dataSize*diskFactor + minDiskSize}
}

// canHold keeps the memory for a second copy of the largest shard, without which the machine would be low on memory.
func (c *capacity) canHold(shard int, machine topology.Machine) bool {
	if c == nil {
		return true
	}
	needed, report := c.addNode(shard, machine.Host), c.reports[machine.Name]
	return needed.memory+slices.Max(c.dataSizes) <= report.SpareMemoryBytes && needed.disk <= report.AvailableDiskBytes
}

func (c *capacity) reserveNode(shard int, host string) {
	if c != nil {
		c.reserved[topology.NormalizeHost(host)] = c.addNode(shard, host)
	}
}
