package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ledgerComparison runs a kv.State beside the model, without a cluster.
type ledgerComparison struct {
	t     *testing.T
	seed  uint64
	state *kv.State
	model *ledger.State
	now   time.Duration
}

func (c *ledgerComparison) applyCommand(command kv.Command) ledger.Reply {
	var result kv.Result
	require.NoError(c.t, c.state.ApplyCommand(kv.AppendCommand(nil, &command), &result))
	return convertResult(&result)
}

func (c *ledgerComparison) compareCommand(command ledger.Command) {
	var actual ledger.Reply
	if command.IsRead() {
		actual = executePaymentRead(c.state, &command)
	} else {
		actual = c.applyCommand(convertPayment(&command))
	}
	if expected := c.model.ExecuteCommand(&command, c.now); actual != expected {
		c.t.Fatalf("seed %d: %v: expected %s, actual %s", c.seed, &command, expected, actual)
	}
}

func (c *ledgerComparison) expireHolds() {
	var holds []ledger.Request
	for c.state.VisitDueHolds(raft.LogTime(c.now), func(key, id []byte, _ raft.LogTime) {
		holds = append(holds, ledger.Request{Key: string(key), ID: string(id)})
	}) {
	}
	require.Len(c.t, holds, c.model.CountDueHolds(c.now), "seed %d", c.seed)
	for _, hold := range holds {
		require.True(c.t, c.model.ExpireHold(hold, c.now), "seed %d", c.seed)
		c.applyCommand(kv.Command{Op: kv.OpExpireHold, Keys: [][]byte{[]byte(hold.Key)}, TargetID: []byte(hold.ID), Retention: requestIDRetention})
	}
}

// replaceState continues on a copy, which is restored whole, or record by record as for another shard count.
func (c *ledgerComparison) replaceState(addsRecords bool) {
	snapshot, restored := c.state.BeginSnapshot(), kv.NewState()
	for isLast := false; !isLast; {
		var chunk []byte
		if chunk, isLast = snapshot.AppendChunk(nil); !addsRecords {
			require.NoError(c.t, restored.RestoreChunk(chunk))
			continue
		}
		restored.AdvanceTime(raft.LogTime(c.now))
		require.NoError(c.t, kv.DecodeSnapshotChunk(chunk, func(record kv.Record) error { return restored.AddRecord(&record) }))
	}
	require.Equal(c.t, c.state.GetHash(), restored.GetHash())
	require.Equal(c.t, c.state.CountHolds(), restored.CountHolds())
	require.NoError(c.t, c.state.CheckIntegrity())
	c.state.Close()
	c.state = restored
}

// The runs of a cluster have no key that expires under a hold, and far fewer payments.
func TestStateMachineAgreesWithTheLedgerWhileKeysExpire(t *testing.T) {
	const seedCount, writeCount = 150, 200
	for seed := range uint64(seedCount) {
		random, c := newGenerator(seed, 0), &ledgerComparison{t: t, seed: seed, state: kv.NewSeededState(seed), model: ledger.NewState()}
		payments := ledger.NewGenerator(seed, "{a}", func() time.Duration { return random.drawLogUniform(time.Second, time.Minute) })
		payments.HasKeyExpiry = true
		for index := range raft.Index(writeCount) {
			c.now += random.drawUniform(0, time.Second)
			c.state.TrackChanges(raft.Position{Term: 1, Index: index + 1}, raft.FeatureVersionPayments)
			c.state.AdvanceTime(raft.LogTime(c.now))
			c.model.ExpireKeys(c.now)
			for _, command := range append([]ledger.Command{payments.DrawWrite(), payments.DrawRead()}, payments.ListAuditReads()...) {
				c.compareCommand(command)
			}
			if random.drawBool(0.3) {
				c.expireHolds()
			} else if random.drawBool(0.05) {
				c.replaceState(random.drawBool(0.5))
			}
		}
		c.state.Close()
	}
}
