package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// settlementLimitFactor times the memory limit holds the captures of a shard that is full of open holds.
const settlementLimitFactor = 3

// sessionHost implements session.Host.
type sessionHost struct{ *NodeServer }

func (h sessionHost) Now() clock.Instant { return clock.Instant(time.Since(h.startTime)) }

func (h sessionHost) FindOtherLeader(route replica.Route) string {
	return h.findOtherLeader(route).getAddress()
}

func (h sessionHost) GuessLeader() string { return h.guessLeader().getAddress() }

func (h sessionHost) FindSlotOwner(number int) string {
	if h.slotMap.FindShard(number) == h.self.shard {
		return ""
	}
	return h.chooseMaster(h.slotMap.FindShard(number)).address
}

func (h sessionHost) GetConditions() writepolicy.Conditions {
	state, limit := h.replica.GetState(), h.options.Cluster.MemoryLimit
	err := h.replica.CheckMachineMemory()
	hasSettlementSpace := !errors.Is(err, replica.ErrMemoryExhausted) && state.GetDataSize()/settlementLimitFactor < limit
	if state.GetDataSize() >= limit {
		state.BeginSweep()
		err = fmt.Errorf("the data of this shard is at the memory limit of %d bytes (memory_limit_mib)", limit)
	}
	if !state.HasPaymentCapacity() {
		state.BeginSweep()
		err, hasSettlementSpace = errors.New("this shard remembers as many payments as it can address"), false
	}
	return writepolicy.Conditions{Now: clock.System{}.ReadBoot(), Shortage: err, State: state, HasSettlementSpace: hasSettlementSpace}
}
