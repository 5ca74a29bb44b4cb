package adminclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// SlotUsages holds the estimate for each slot.
type SlotUsages [slot.Count]adminapi.Usage

// SumUsage returns the total of slots.
func (u *SlotUsages) SumUsage(slots slot.Set) (total adminapi.Usage) {
	for _, current := range slots {
		for _, usage := range u[current.First : current.Last+1] {
			total.AddUsage(usage)
		}
	}
	return total
}

// MeasureSlots asks the leaders of status. owned is indexed by shard. The slots of a leader of release 0.5.0 get no values,
// and neither do those of the shards that the error names.
func (c *Client) MeasureSlots(ctx context.Context, status ClusterStatus, owned []slot.Set) (*SlotUsages, error) {
	var usages SlotUsages
	var queries sync.WaitGroup
	failures := make([]error, len(owned))
	for shard, slots := range owned {
		if leader, found := c.cluster.FindNode(status.Shards[shard].Leader); found {
			queries.Go(func() {
				usage, err := c.fetchUsage(ctx, leader)
				if usages.setShard(slots, usage); err != nil && !errors.Is(err, errUnknownPort) {
					failures[shard] = fmt.Errorf("measure the slots of shard %d: %w", shard, err)
				}
			})
		} else if len(slots) > 0 {
			failures[shard] = fmt.Errorf("shard %d has no leader", shard)
		}
	}
	queries.Wait()
	return &usages, errors.Join(failures...)
}

func (c *Client) fetchUsage(ctx context.Context, node topology.Node) (usage adminapi.ShardUsage, err error) {
	const timeout = 20 * time.Second // The node needs dozens of iterations of its event loop, which may lag.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := c.newRequest(ctx, node, http.MethodGet, adminapi.UsagePath, nil)
	if err == nil {
		err = fetchResult(c.pooled, node, request, &usage)
	}
	return usage, err
}

// setShard divides the remainder evenly among those of slots that have no listed size, or no listed load.
func (u *SlotUsages) setShard(slots slot.Set, usage adminapi.ShardUsage) {
	unsizedCount, unloadedCount := slots.CountSlots(), slots.CountSlots()
	for _, listed := range usage.Slots {
		if !slots.Contains(listed.Slot) {
			continue
		}
		if u[listed.Slot] = listed.Usage; listed.Size > 0 {
			unsizedCount--
		}
		if listed.ComputeLoad() > 0 {
			unloadedCount--
		}
	}
	for _, current := range slots {
		for number := current.First; number <= current.Last; number++ {
			if u[number].Size == 0 {
				u[number].Size = usage.Remainder.Size / int64(unsizedCount)
				usage.Remainder.Size, unsizedCount = usage.Remainder.Size-u[number].Size, unsizedCount-1
			}
			if u[number].ComputeLoad() == 0 {
				u[number].ReadRate, u[number].WriteRate = usage.Remainder.ReadRate/float64(unloadedCount), usage.Remainder.WriteRate/float64(unloadedCount)
			}
		}
	}
}
