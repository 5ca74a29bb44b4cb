package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// A host schedules only the loads and transfers of 32 MiB or more, so this scenario first stores that much in each shard.
const (
	fillValueSize, fillValuesPerShard = 256 << 10, 192
	// maxTransferDelay is about the duration of such a transfer or load.
	maxTransferDelay = 200 * time.Millisecond
)

func formatFillValue(index int) (key string, value []byte) {
	key = fmt.Sprint("chaos-fill:", index)
	return key, append(make([]byte, fillValueSize), key...)
}

// interruptScheduledWork pauses and kills nodes while they hold turns in the schedule of their host.
func interruptScheduledWork(s *script) {
	loader := s.connectLoader(false)
	if loader == nil {
		return
	}
	defer loader.Close()
	valueCount := fillValuesPerShard * s.cluster.ShardCount
	for index := range valueCount {
		// A short command is not paced as a large write would be.
		key, _ := formatFillValue(index)
		s.retryStep("store a large value", func(ctx context.Context) error {
			_, err := loader.Execute(ctx, "SETRANGE", key, strconv.Itoa(fillValueSize), key)
			return err
		})
	}
	s.writeSnapshots()
	sleepRandomly := func() { s.sleepFor(time.Duration(s.random.Int64N(int64(maxTransferDelay)))) }
	waitUntilHealthy := func() {
		for shard := range s.cluster.ShardCount {
			s.waitUntilHealthy(shard)
		}
	}
	// This also leaves no node the log before its snapshot in memory.
	killAll(s)
	sleepRandomly()
	s.holdFault(2, pauseProcess(), s.cluster.GetMachineNodes(s.leader.Machine)...)
	waitUntilHealthy()
	// A leader sends by itself while its followers are slow to respond, so a busy host may need further rounds.
	const maxRoundCount = 10
	kinds, isDelegated := []faultKind{pauseProcess(), killProcess()}, false
	for round := 0; round < len(kinds) || !isDelegated && round < maxRoundCount; round++ {
		s.findRoles()
		emptied := s.cluster.GetMachineNodes(s.followers[0].Machine)
		wipeNodes(s, emptied...)
		sleepRandomly()
		// That is a receiver, or possibly the source of its snapshot.
		if victim := pickRandom(s.random, s.followers); victim.Machine == emptied[0].Machine || s.cluster.ReplicaCount >= 5 {
			s.holdFault(1, kinds[round%len(kinds)], victim)
		}
		waitUntilHealthy()
		isDelegated = s.hasLoggedEvent(string(replica.EventTransferDelegated))
	}
	s.checkFillValues(loader, valueCount)
	s.recordExpectation(history.Expectations, isDelegated, "a follower has been asked to send its snapshot")
}

// writeSnapshots returns once each node has a snapshot with every acknowledged write.
func (s *script) writeSnapshots() {
	for s.shard = range s.cluster.ShardCount {
		s.findRoles()
		minIndex := s.getStatus(s.leader).Replica.CommitIndex
		s.retryStep("wait for the snapshots", func(ctx context.Context) error {
			return adminclient.ForEachNode(s.cluster.GetShardNodes(s.shard), func(node topology.Node) error {
				index, err := s.local.Admin.RequestSnapshot(ctx, node, minIndex)
				if err == nil && index < minIndex {
					err = fmt.Errorf("its snapshot is at index %d, expected at least %d", index, minIndex)
				}
				return err
			})
		})
	}
}

func (s *script) checkFillValues(loader *client.Client, valueCount int) {
	var lostKeys []string
	for index := range valueCount {
		key, expected := formatFillValue(index)
		s.retryStep("read a large value", func(ctx context.Context) error {
			actual, _, err := loader.Get(ctx, key)
			if err == nil && !bytes.Equal(expected, actual) {
				lostKeys = append(lostKeys, key)
			}
			return err
		})
	}
	s.recordExpectation(history.Expectations, len(lostKeys) == 0, "the large values are unchanged, except those of %q", lostKeys)
}

func (s *script) hasLoggedEvent(name string) (found bool) {
	for _, node := range s.cluster.Nodes {
		text, err := os.ReadFile(s.local.Directory.GetLogFile(node.ID))
		found = found || err == nil && bytes.Contains(text, []byte(name))
	}
	return found
}
