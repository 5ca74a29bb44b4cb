package reshard

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// share holds a fraction of the size, and one of the load, of all slots that may move.
type share [2]float64

func (s share) addShare(other share) share { return share{s[0] + other[0], s[1] + other[1]} }

func (s share) computeDotProduct(other share) float64 { return s[0]*other[0] + s[1]*other[1] }

func (s share) getMaximum() float64 { return max(s[0], s[1]) }

var (
	// minShardUsage, in bytes and reads per second, is assumed for a mean shard, so that the slots of an idle cluster stay even.
	minShardUsage   = [2]float64{mebibyte, 1000}
	minOutlierUsage = [2]float64{adminapi.MinSlotSize, adminapi.MinSlotLoad}
)

// computeShares returns the share of each of slots. Hashing makes most slots equal, and their differences are sampling errors,
// so all that have less than twice the mean get the share ordinary (journal/slot-placement.md).
func computeShares(usages *adminclient.SlotUsages, slots []int, shardCount int) (shares []share, ordinary share) {
	shares = make([]share, slot.Count)
	for dimension := range ordinary {
		getValue := func(number int) float64 {
			return [...]float64{float64(usages[number].Size), usages[number].ComputeLoad()}[dimension]
		}
		var total, outlierTotal float64
		for _, number := range slots {
			total += getValue(number)
		}
		minMean := minShardUsage[dimension] * float64(shardCount) / float64(len(slots))
		threshold, ordinaryCount := max(2*total/float64(len(slots)), 2*minMean, minOutlierUsage[dimension]), len(slots)
		for _, number := range slots {
			if value := getValue(number); value >= threshold {
				outlierTotal, ordinaryCount = outlierTotal+value, ordinaryCount-1
			}
		}
		mean := max(minMean, (total-outlierTotal)/float64(ordinaryCount))
		total = outlierTotal + mean*float64(ordinaryCount)
		ordinary[dimension] = mean / total
		for _, number := range slots {
			if shares[number][dimension] = ordinary[dimension]; getValue(number) >= threshold {
				shares[number][dimension] = getValue(number) / total
			}
		}
	}
	return shares, ordinary
}
