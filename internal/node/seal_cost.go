package node

import (
	"os"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// newSealCostSource returns a replica.Options.GetSealCost.
func (n *node) newSealCostSource() func() int64 {
	if cost, err := strconv.ParseInt(os.Getenv(faultapi.SealCostVariable), 10, 64); err == nil {
		return func() int64 { return cost }
	}
	return func() int64 { return kv.ComputeSealCost(n.members.view.Load().MemoryLimit) }
}
