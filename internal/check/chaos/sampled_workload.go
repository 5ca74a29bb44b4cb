package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// OperationRecorder gets each operation when it has ended.
type OperationRecorder interface {
	Record(shard int, operation history.Operation)
}

// Sender sends one operation, and returns the errors of client.Execute.
type Sender func(ctx context.Context, operation *history.Operation) (resp.Reply, error)

// NewClientSender sends through the Go client.
func NewClientSender(connection *client.Client) Sender {
	return (&workload{session: &session{}, client: connection}).sendOperation
}

// NewGatewaySender sends through random gateways of cluster, and every second operation as a transaction.
func NewGatewaySender(cluster *topology.Cluster) Sender {
	s := &session{options: Options{UsesGateways: true}, cluster: cluster, local: &localCluster{Cluster: &launcher.Cluster{Topology: cluster}}}
	return (&workload{session: s, gateways: gatewayPool{session: s}}).sendOperation
}

// SampledWorkload is the recorded part of a run's load, for a caller that injects the faults and schedules the requests itself.
type SampledWorkload struct {
	workload       *workload
	finishConsumer func()
}

// StartSampledWorkload starts only the consumer of the feed. Each operation uses the result of selectSender. Its times count from startTime.
func StartSampledWorkload(ctx context.Context, cluster *topology.Cluster, startTime time.Time, recorder OperationRecorder, selectSender func() Sender) (*SampledWorkload, error) {
	s := newSession("", cluster, Options{Seed: rand.Uint64(), paymentGroupSize: 60})
	s.startTime, s.movesSlots, s.run.HasFeedConsumer = startTime, true, true
	w, err := newWorkload(ctx, s, recorder, cluster.ListSeedAddresses(0))
	if err != nil {
		return nil, err
	}
	w.selectSender = selectSender
	finishConsumer, err := w.startFeedConsumer(ctx)
	return &SampledWorkload{w, finishConsumer}, err
}

// GetKeyPrefix returns the start of the keys of a shard's history, which all have its slot.
func (w *SampledWorkload) GetKeyPrefix(shard int) string { return w.workload.shards[shard].keyPrefix }

// ExecuteOperation reads or writes a register or an account.
func (w *SampledWorkload) ExecuteOperation(ctx context.Context, shard int, random *rand.Rand) history.Operation {
	s := w.workload.shards[shard]
	operation, generation := s.drawOperation(random)
	operation = s.executeOperation(ctx, operation)
	s.noteResult(operation, generation)
	return operation
}

// ReadRegister reads the register that ExecuteOperation is changing.
func (w *SampledWorkload) ReadRegister(ctx context.Context, shard int) history.Operation {
	s := w.workload.shards[shard]
	return s.executeOperation(ctx, history.Operation{Command: history.Get, Key: s.getRegister()})
}

// WritePayments returns when ctx ends. Only one call for each shard may run, in the process that has started the workload.
func (w *SampledWorkload) WritePayments(ctx context.Context, shard int) {
	w.workload.shards[shard].payments.runWriter(ctx)
}

// ReadPayments returns when ctx ends.
func (w *SampledWorkload) ReadPayments(ctx context.Context, shard int) {
	w.workload.shards[shard].payments.runReader(ctx)
}

// FinishRun reads the final values and the rest of the feed, and returns the argument of history.CheckOperations.
func (w *SampledWorkload) FinishRun(ctx context.Context) *history.Run {
	w.workload.readFinalValues(ctx)
	w.finishConsumer()
	return &w.workload.session.run
}
