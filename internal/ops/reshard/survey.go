package reshard

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const (
	mebibyte = 1 << 20
	// reassignmentAdvice follows a state of the slot tables that no move can leave.
	reassignmentAdvice = "leasekv recover reassigns the slots"
)

// survey holds what a command has observed before it makes a plan.
type survey struct {
	// dataSizes is indexed by shard. memoryLimit is the lowest of any node.
	dataSizes   []int64
	memoryLimit int64
	usages      *adminclient.SlotUsages
	// outdatedMachine, unless empty, has a node that cannot take part in a move.
	outdatedMachine string
	// spareSizes holds the memory that each machine can still use, if it reports that.
	spareSizes map[string]int64
}

// surveyShards returns an error unless every shard can take part in a move, and has the slots that document records.
func surveyShards(ctx context.Context, client *adminclient.Client, document *configuration.Document) (survey, error) {
	s, status := survey{memoryLimit: math.MaxInt64, spareSizes: map[string]int64{}}, client.GetClusterStatus(ctx)
	if err := status.CheckServing(); err != nil {
		return s, err
	}
	for _, shard := range status.Shards {
		if shard.IsStarting {
			s.dataSizes = append(s.dataSizes, 0)
			continue
		}
		s.addShard(shard)
	}
	reports, err := client.CollectSlotReports(ctx)
	if err != nil {
		return s, err
	}
	hasBegunMove := adminclient.HasBegunMove(reports)
	for shard, report := range reports {
		recorded, served := document.Shards[shard], report.ListSlots(kv.SlotServed)
		if len(report.Runs) == 0 && recorded.SlotVersion == 0 && (!hasBegunMove || recorded.IsStarting()) {
			continue
		}
		if report.Move.Phase != kv.PhaseIdle {
			return s, fmt.Errorf("shard %d is in move %d, which no plan has: %s", shard, report.Move.ID, reassignmentAdvice)
		}
		if !slices.Equal(served, recorded.Slots) || len(report.Runs) == 0 {
			return s, fmt.Errorf("shard %d serves %d slots that differ from the %d in the configuration: %s", shard, served.CountSlots(), recorded.Slots.CountSlots(), reassignmentAdvice)
		}
	}
	s.usages, err = client.MeasureSlots(ctx, status, ListOwnedSlots(document))
	return s, err
}

func (s *survey) addShard(shard adminclient.ShardStatus) {
	for _, member := range shard.Members {
		if member.Status != nil && !member.Status.IsLoading() {
			s.addMember(member)
		}
	}
	s.dataSizes = append(s.dataSizes, shard.FindLeaderMember().Status.Replica.MemoryBytes)
}

func (s *survey) addMember(member adminclient.MemberStatus) {
	if memory := member.Status.Replica.MachineMemory; memory.LimitName != "" {
		s.spareSizes[member.Machine] = memory.AvailableBytes - memory.RequiredBytes
	}
	if member.Status.Replica.SupportedFeatureVersion < raft.FeatureVersionMoveTail {
		s.outdatedMachine = member.Machine
	}
	s.memoryLimit = min(s.memoryLimit, int64(member.Status.Counters["memory_limit_bytes"]))
}

// checkReleases returns an error during an upgrade, because any machine may get a node of a new shard. A move itself waits
// for the feature version of its shards.
func (s *survey) checkReleases(moves []configuration.Move) error {
	if len(moves) > 0 && s.outdatedMachine != "" {
		return fmt.Errorf("machine %s runs a release without feature version %d, which moves need; upgrade all machines first", s.outdatedMachine, raft.FeatureVersionMoveTail)
	}
	return nil
}

// checkMemory divides the memory of a source as its sampled sizes are, or evenly if it has none. The targets check the actual sizes.
func (s *survey) checkMemory(document *configuration.Document, moves []configuration.Move) error {
	sizes := make([]int64, len(document.Shards))
	copy(sizes, s.dataSizes)
	for _, move := range moves {
		measureSize := func(slots slot.Set) float64 {
			return float64(s.usages.SumUsage(slots).Size + int64(slots.CountSlots()))
		}
		sizes[move.TargetShard] += int64(float64(s.dataSizes[move.SourceShard]) * measureSize(move.Slots) / measureSize(document.Shards[move.SourceShard].Slots))
	}
	for _, move := range moves {
		if size := sizes[move.TargetShard]; size > mover.ComputeImportLimit(s.memoryLimit) {
			return fmt.Errorf("%w: shard %d would hold about %.1f MiB, more than 90%% of memory_limit_mib = %d", replica.ErrImportTooLarge, move.TargetShard, float64(size)/mebibyte, s.memoryLimit/mebibyte)
		}
	}
	return nil
}

// checkHostMemory returns an error if a host lacks the memory for its nodes of layouts, even without data.
func (s *survey) checkHostMemory(cluster *topology.Cluster, layouts []topology.Layout) error {
	const processSize = 16 * mebibyte
	neededSizes := map[string]int64{}
	for _, layout := range layouts {
		for _, node := range layout.Nodes {
			host := topology.NormalizeHost(node.Host)
			neededSizes[host] += processSize + cluster.ComputeFeedCapacity()
			if spareSize, isKnown := s.spareSizes[node.Machine]; isKnown && neededSizes[host] > spareSize {
				return fmt.Errorf("machine %s has %d MiB of memory to spare, which suffices for no more than %d shards", node.Machine, max(0, spareSize)/mebibyte, layout.Shard)
			}
		}
	}
	return nil
}
