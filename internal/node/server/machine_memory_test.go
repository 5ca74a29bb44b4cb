package server

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// limitedReplica overrides the machine's memory and the feature version of a Replica.
type limitedReplica struct {
	Replica
	isLowOnMemory  atomic.Bool
	featureVersion raft.FeatureVersion
}

func (r *limitedReplica) wrapReplica(options *Options) {
	r.Replica, options.Replica = options.Replica, r
}

func (r *limitedReplica) GetFeatureVersion() raft.FeatureVersion { return r.featureVersion }

func (r *limitedReplica) CheckMachineMemory() error {
	if r.isLowOnMemory.Load() {
		return errors.New("low on memory")
	}
	return nil
}

func TestLowMachineMemoryRefusesOnlyWritesThatAddData(t *testing.T) {
	var limited limitedReplica
	client := startCommittingHarness(t, limited.wrapReplica).connectClient()
	client.runScript(`
		SET b 100 => +OK
		DEBIT b 60 first => *[:1 :40]`)
	limited.isLowOnMemory.Store(true)
	client.runScript(`
		SET c 1 => -OOM low on memory
		DEBIT b 1 second => -OOM low on memory
		DEBIT b 60 first => *[:1 :40]
		EXISTS b => :1
		DEL b => :1`)
}

func TestExactRetentionFollowsTheFeatureVersion(t *testing.T) {
	for version, expected := range map[raft.FeatureVersion]bool{raft.FeatureVersionBase: false, kv.ExactRetentionVersion: true} {
		limited := limitedReplica{featureVersion: version}
		h := startHarness(t, limited.wrapReplica)
		h.connectClient().sendCommands("DEBIT b 1 id")
		h.waitForProposals(1)
		var encoded []byte
		h.callOnLoop(func() { encoded = h.replica.proposals[0].command })
		var command kv.Command
		require.NoError(t, kv.DecodeCommand(encoded, &command))
		require.Equal(t, expected, command.HasExactRetention, "feature version %d", version)
	}
}

func TestRetentionIsThatOfTheShardPlusTheGraceAndTheGainOfLogTime(t *testing.T) {
	h := startHarness(t, func(options *Options) { options.GetRetention = func() time.Duration { return 7 * time.Hour } })
	h.connectClient().sendCommands("DEBIT b 1 id")
	h.waitForProposals(1)
	var encoded []byte
	h.callOnLoop(func() { encoded = h.replica.proposals[0].command })
	var command kv.Command
	require.NoError(t, kv.DecodeCommand(encoded, &command))
	require.Equal(t, 7*time.Hour+time.Minute+h.server.options.Cluster.Timing.ComputeMaxLogTimeGain(), command.Retention)
}
