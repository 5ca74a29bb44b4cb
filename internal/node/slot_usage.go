package node

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// minSlotSampleCount limits the standard error of a reported value to 25%. It also bounds the list within adminapi.MaxBodySize.
const minSlotSampleCount = 16

func (b adminBackend) MeasureSlots(ctx context.Context) (adminapi.ShardUsage, error) {
	var sizes [slot.Count]int64
	var recorders []*traffic.Recorder
	for part := range kv.SizeSamplePartCount {
		if err := b.node.loop.Call(ctx, func() {
			if b.node.replica.GetState().SampleSlotSizes(part, &sizes); part == 0 {
				recorders = b.node.server.CopyRecorders()
			}
		}); err != nil {
			return adminapi.ShardUsage{}, err
		}
	}
	return summarizeUsage(&sizes, traffic.ListSamples(recorders...)), nil
}

func summarizeUsage(sizes *[slot.Count]int64, samples []traffic.HotKey) (usage adminapi.ShardUsage) {
	rates, sampleCounts := map[int]adminapi.Usage{}, map[int]int{}
	for _, sample := range samples {
		rate, prefix := adminapi.Usage{ReadRate: sample.ReadRate, WriteRate: sample.WriteRate}, []byte(sample.Name)
		if len(prefix) < sample.Size && slot.FindHashTag(prefix) == nil {
			usage.Remainder.AddUsage(rate) // The slot depends on the part that was not recorded.
			continue
		}
		number := slot.ComputeSlot(prefix)
		rate.AddUsage(rates[number])
		rates[number] = rate
		sampleCounts[number]++
	}
	var totalSize int64
	for _, size := range sizes {
		totalSize += size
	}
	for number, size := range sizes {
		listed := adminapi.SlotUsage{Slot: number}
		if sampleCounts[number] >= minSlotSampleCount {
			listed.Usage = rates[number]
		} else {
			usage.Remainder.AddUsage(rates[number])
		}
		if size >= max(adminapi.MinSlotSize, minSlotSampleCount*totalSize/kv.SizeSampleCount) {
			listed.Size = size
		} else {
			usage.Remainder.Size += size
		}
		if listed.Usage != (adminapi.Usage{}) {
			usage.Slots = append(usage.Slots, listed)
		}
	}
	return usage
}
