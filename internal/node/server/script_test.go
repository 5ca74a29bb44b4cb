package server

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// CopyKeys predicts nothing. A blocked script continues at the next poll.
func (f *fakeReplica) CopyKeys(copies *kv.KeyCopies) error {
	return kv.NewPrediction(f.state, len(f.proposals)).CopyKeys(copies, f.state.GetTime())
}

func (f *fakeReplica) ProposeEffects(command []byte, _ *kv.KeyCopies, precedingSize int, waiter replica.WriteWaiter) error {
	return f.ProposePipelinedCommand(command, precedingSize, waiter)
}

func (*fakeReplica) CountCompletedBatches() uint64 { return 0 }

func TestScriptKeepsItsPositionInAPipeline(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`SET b 1 => +OK
		EVAL return(redis.call('incr',KEYS[1])) 1 b => :2
		GET b => 2
		EVALSHA unknown 1 b => -NOSCRIPT No matching script. Please use EVAL.
		INCR b => :3`)
}
