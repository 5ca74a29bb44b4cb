package server

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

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
		DEBIT b 60 first => *[:1 :40]
		AUTHORIZE 1 b 30 hold HOLD 60 => *[:1 :30 approved nil *[:10]]`)
	limited.isLowOnMemory.Store(true)
	client.runScript(`
		SET c 1 => -OOM low on memory
		DEBIT b 1 second => -OOM low on memory
		DEBIT b 60 first => *[:1 :40]
		AUTHORIZE 1 b 1 second => -OOM low on memory
		VOID b second => *[unknown :0]
		DEBIT b 1 second => *[:0 :10]
		CAPTURE b 20 hold => *[captured :20]
		VOID b hold => *[voided :20]
		VOID b first => *[voided :60]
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

func TestHeldDebitHasTheFeatureVersionOfItsProposal(t *testing.T) {
	limited := limitedReplica{featureVersion: raft.FeatureVersionBase}
	h := startHarness(t, limited.wrapReplica)
	h.callOnLoop(func() { h.replica.maxProposalCount = 1 })
	client := h.connectClient()
	client.sendCommands("SET b 100", "DEBIT b 60 id")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		limited.featureVersion, h.replica.maxProposalCount, h.replica.commitsAtOnce = kv.AuthorizationVersion, 0, true
	})
	require.Equal(t, "+OK", client.readReply())
	require.Equal(t, "*[:1 :40]", client.readReply())
	client.runScript(`
		SET b 100 => +OK
		VOID b id => *[voided :60]
		INCRBY b 0 => :100`)
}

func TestVoidsOfUnknownIDsAreBoundedAtTheMemoryLimit(t *testing.T) {
	const pipelineDepth = 256
	var limited limitedReplica
	limited.isLowOnMemory.Store(true)
	client := startCommittingHarness(t, limited.wrapReplica).connectClient()
	for pipeline := range maxReservedVoidCount / pipelineDepth {
		var script strings.Builder
		for index := range pipelineDepth {
			fmt.Fprintf(&script, "VOID b %d-%d => *[unknown :0]\n", pipeline, index)
		}
		client.runScript(script.String())
		require.False(t, t.Failed())
	}
	client.runScript(`
		VOID b excess => -OOM low on memory
		VOID b 0-0 => *[unknown :0]`)
}
