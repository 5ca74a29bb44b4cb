package chaos

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	workersPerShard = 4
	// A generation of keys ends after this many writes or unknown outcomes. That bounds the search
	// for a linearization, whose cost is quadratic in the first and exponential in the second.
	maxWriteCount   = 600
	maxUnknownCount = 3
	// initialBalance runs out shortly before a generation ends, so that some debits are declined.
	initialBalance = 1000
	maxDebitAmount = 9
	// One of this many debits exceeds initialBalance, so that a short or slow run has declines too.
	excessiveDebitInterval = 10
	// recentDebitCount debits of each shard are candidates for a repetition.
	recentDebitCount        = 64
	defaultFinalReadTimeout = 2 * time.Minute
	// defaultShardDialInterval spreads the dials of all workers and probes.
	defaultShardDialInterval = 5 * time.Millisecond
	// minRequestIDRetention keeps every attempt of a debit within the retention of its ID. A debit is
	// repeated within a quarter of the retention, that repetition again within half of it, and the
	// remaining quarter exceeds the 20 s for which either load retries a write.
	minRequestIDRetention = 2 * time.Minute
)

// workload runs concurrent readers and writers on a few keys of each shard, and records every operation.
type workload struct {
	session         *session
	recorder        OperationRecorder
	client          *client.Client
	gateways        gatewayPool
	shards          []*shardWorkload
	areWritesPaused atomic.Bool
	// selectSender is nil unless the workload is a SampledWorkload.
	selectSender func() Sender
	// commonPrefix starts the keyPrefix of every shard.
	commonPrefix string
	// readOnlyAnswers maps each raft.NodeID to the start of the last READONLY probe that it answered.
	readOnlyAnswers sync.Map
	// startProbe is set by connectClients. It adds the function that ends the probes of node to stopFunctions.
	startProbe    func(node topology.Node)
	stopFunctions map[raft.NodeID]context.CancelFunc
}

// shardWorkload owns the sampled keys of one shard: a register and an account in each generation.
type shardWorkload struct {
	*workload
	shard     int
	keyPrefix string
	// stayingKey, unless empty, is never written and never moves. Its probes show the shard's leases while the other keys are elsewhere.
	stayingKey string
	payments   *paymentWorkload
	// sequence makes values and request IDs unique.
	sequence  atomic.Int64
	lastValue atomic.Int64 // of a register; the expected value of the next compare-and-swap

	mutex                    sync.Mutex
	generation               int
	writeCount, unknownCount int
	debitCount               int
	isAccountCreated         bool
	recentDebits             []history.Operation
	// finalDebits are repeated at the end: the first debit of each generation, and those with an unknown outcome.
	finalDebits []history.Operation
	hasDebit    bool
}

func newWorkload(ctx context.Context, s *session, recorder OperationRecorder, addresses []string) (*workload, error) {
	connection, err := client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: addresses, RetryTimeout: s.scaleTimeout(2), GetCredentials: adminclient.GetCredentialSource(s.cluster)})
	if err != nil {
		return nil, err
	}
	if actual := connection.CountShards(); actual != s.cluster.ShardCount {
		connection.Close()
		return nil, fmt.Errorf("the cluster has %d shards, but the cluster file has %d", actual, s.cluster.ShardCount)
	}
	w := &workload{session: s, recorder: recorder, client: connection, gateways: gatewayPool{session: s}, shards: make([]*shardWorkload, s.cluster.ShardCount)}
	w.commonPrefix = "chaos:" + cryptorand.Text()[:6]
	slotMap := s.cluster.BuildSlotMap()
	for shard := range w.shards {
		current := &shardWorkload{workload: w, shard: shard}
		sampled := slotMap.GetSlots(shard)
		if len(sampled) == 0 {
			connection.Close()
			return nil, fmt.Errorf("shard %d has no slots", shard)
		}
		if s.movesSlots {
			var staying slot.Set
			sampled, staying = selectSampledSlots(sampled[0])
			current.stayingKey = findKeyPrefix(w.commonPrefix, staying)
		}
		current.keyPrefix = findKeyPrefix(w.commonPrefix, sampled)
		current.payments, w.shards[shard] = newPaymentWorkload(current), current
	}
	return w, nil
}

// findKeyPrefix returns a prefix whose hash tag has one of slots.
func findKeyPrefix(commonPrefix string, slots slot.Set) string {
	for tag := 0; ; tag++ {
		if prefix := fmt.Sprintf("%s{%d}", commonPrefix, tag); slots.Contains(slot.ComputeSlot([]byte(prefix))) {
			return prefix
		}
	}
}

// connectClients opens the connections of all workers and probes, which record nothing until start is
// called and run until stop is called. It precedes time 0, from which the read gaps of every shard count.
func (w *workload) connectClients(ctx context.Context) (start, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines, dials sync.WaitGroup
	started := make(chan struct{})
	w.stopFunctions = map[raft.NodeID]context.CancelFunc{}
	w.startProbe = func(node topology.Node) {
		ctx, stop := context.WithCancel(ctx)
		w.stopFunctions[node.ID] = stop
		for _, isReadOnly := range []bool{false, true} {
			dials.Add(1)
			waitForStart := sync.OnceFunc(func() {
				dials.Done()
				<-started
			})
			goroutines.Go(func() { w.shards[node.Shard].probeNode(ctx, node, isReadOnly, waitForStart) })
		}
	}
	for _, shard := range w.shards {
		if shard.shard > 0 {
			time.Sleep(cmp.Or(w.session.options.shardDialInterval, defaultShardDialInterval))
		}
		dials.Go(func() { shard.openConnections(ctx) })
		workers := []func(context.Context){shard.payments.runWriter, shard.payments.runReader}
		for worker := range workersPerShard {
			random := rand.New(rand.NewPCG(w.session.options.Seed, uint64(1+shard.shard*workersPerShard+worker)))
			workers = append(workers, func(ctx context.Context) { shard.runWorker(ctx, random) })
		}
		for _, address := range shard.listGatewayAddresses() {
			workers = append(workers, func(ctx context.Context) { shard.probeGateway(ctx, address) })
		}
		for _, runWorker := range workers {
			goroutines.Go(func() {
				<-started
				runWorker(ctx)
			})
		}
		for _, node := range w.session.cluster.GetShardNodes(shard.shard) {
			w.startProbe(node)
		}
	}
	dials.Wait()
	return func() { close(started) }, func() {
		cancel()
		goroutines.Wait()
	}
}

// openConnections makes the client dial its read and write connections, with a key that is not sampled.
// After a failure the client dials again for the first recorded operation, whose delay is checked.
func (w *shardWorkload) openConnections(ctx context.Context) {
	for _, command := range []string{"GET", "DEL"} {
		_, _ = w.client.Execute(ctx, command, w.keyPrefix)
	}
}

func (w *shardWorkload) formatKeys(generation int) (register, account string) {
	return fmt.Sprintf("%sr%d", w.keyPrefix, generation), fmt.Sprintf("%sa%d", w.keyPrefix, generation)
}

func (w *shardWorkload) getRegister() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	register, _ := w.formatKeys(w.generation)
	return register
}

func (w *shardWorkload) runWorker(ctx context.Context, random *rand.Rand) {
	// All shards together send at most about 8,000 operations a second.
	maxDelay := max(10*time.Millisecond, time.Duration(len(w.shards))*time.Millisecond)
	for ctx.Err() == nil {
		operation, generation := w.drawOperation(random)
		w.noteResult(w.executeOperation(ctx, operation), generation)
		time.Sleep(time.Duration(random.Int64N(int64(maxDelay))))
	}
}

func (w *shardWorkload) drawOperation(random *rand.Rand) (operation history.Operation, generation int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	register, account := w.formatKeys(w.generation)
	sequence := w.sequence.Add(1)
	percentile := random.IntN(100)
	if w.areWritesPaused.Load() {
		percentile %= 40
	}
	now := w.session.readClock()
	for len(w.recentDebits) > 0 && now-w.recentDebits[0].Start > w.session.cluster.RequestIDRetention/4 {
		w.recentDebits = w.recentDebits[1:]
	}
	switch {
	case percentile < 20:
		operation = history.Operation{Command: history.Get, Key: register}
	case percentile < 40:
		operation = history.Operation{Command: history.Get, Key: account}
	case percentile < 58:
		operation = history.Operation{Command: history.Swap, Key: register, Argument: sequence}
	case percentile < 66:
		operation = history.Operation{Command: history.CompareAndSwap, Key: register, Argument: sequence, Expected: w.lastValue.Load()}
	case !w.isAccountCreated:
		operation = history.Operation{Command: history.Create, Key: account, Argument: initialBalance}
	case percentile < 76 && len(w.recentDebits) > 0: // may overlap the first attempt
		operation = w.recentDebits[random.IntN(len(w.recentDebits))]
	default:
		operation = history.Operation{Command: history.Debit, Key: account, Argument: 1 + random.Int64N(maxDebitAmount), RequestID: strconv.FormatInt(sequence, 10)}
		if w.debitCount++; w.debitCount%excessiveDebitInterval == 1 {
			operation.Argument += initialBalance
		}
		operation.Start = now
		w.recentDebits = append(w.recentDebits[max(0, len(w.recentDebits)+1-recentDebitCount):], operation)
	}
	return operation, w.generation
}

func (w *shardWorkload) noteResult(operation history.Operation, generation int) {
	if operation.Command == history.Get || operation.Outcome == history.Refused {
		return
	}
	if operation.Command == history.Swap {
		w.lastValue.Store(operation.Argument)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isUnknown := operation.Outcome != history.Answered
	if operation.Command == history.Debit && (isUnknown || !w.hasDebit) {
		w.finalDebits, w.hasDebit = append(w.finalDebits, operation), true
	}
	if generation != w.generation {
		return
	}
	w.isAccountCreated = w.isAccountCreated || operation.Command == history.Create && !isUnknown
	if w.writeCount++; isUnknown {
		w.unknownCount++
	}
	if w.writeCount >= maxWriteCount || w.unknownCount >= maxUnknownCount {
		w.generation++
		w.writeCount, w.unknownCount, w.isAccountCreated, w.hasDebit = 0, 0, false, false
	}
}

func formatCommand(operation *history.Operation) []string {
	key, argument := operation.Key, strconv.FormatInt(operation.Argument, 10)
	switch operation.Command {
	case history.Swap:
		return []string{"SET", key, argument, "GET"}
	case history.CompareAndSwap:
		return []string{"SET", key, argument, "IFEQ", strconv.FormatInt(operation.Expected, 10), "GET"}
	case history.Create:
		return []string{"SET", key, argument, "NX", "GET"}
	case history.Pay:
		return operation.Payment.ListArguments()
	case history.Debit:
		return []string{"DEBIT", key, argument, operation.RequestID}
	}
	return []string{"GET", key}
}

func (w *shardWorkload) executeOperation(ctx context.Context, operation history.Operation) history.Operation {
	operation.Value, operation.IsApproved, operation.Error = 0, false, ""
	operation.Start = w.session.readClock()
	reply, err := w.sendOperation(ctx, &operation)
	operation.End = w.session.readClock()
	serverError, isServerError := errors.AsType[*client.ServerError](err)
	switch {
	case err == nil:
		decodeReply(&operation, reply)
	case errors.Is(err, client.ErrNoKey):
		operation.Outcome, operation.Value = history.Answered, history.Missing
	case isServerError && routing.ClassifyError([]byte(serverError.Message)) == routing.Final:
		operation.Outcome, operation.Error = history.Invalid, serverError.Message
	case errors.Is(err, client.ErrNotExecuted):
		operation.Outcome = history.Refused
	default:
		operation.Outcome = history.Unknown
	}
	w.recorder.Record(w.shard, operation)
	return operation
}

// decodeReply sets the outcome and the result of operation.
func decodeReply(operation *history.Operation, reply resp.Reply) {
	isValid, description := false, reply
	switch {
	case reply.Kind == resp.KindError && routing.ClassifyError(reply.Bytes) != routing.Final && routing.ClassifyError(reply.Bytes) != routing.Uncertain:
		operation.Outcome = history.Refused
		return
	case operation.Command == history.Debit:
		approval, remaining := reply.PopElement(), reply.PopElement()
		operation.IsApproved, operation.Value = approval.Integer == 1, remaining.Integer
		isValid = approval.Kind == resp.KindInteger && remaining.Kind == resp.KindInteger && remaining.Integer >= 0
	case reply.Kind == resp.KindNull:
		operation.Value, isValid = history.Missing, true
	case reply.Kind == resp.KindBulk:
		operation.Value, isValid = resp.ParseInteger(reply.Bytes)
		isValid = isValid && operation.Value >= 0
	}
	operation.Outcome = history.Answered
	if !isValid {
		operation.Outcome, operation.Error = history.Invalid, fmt.Sprintf("%c%.100q", description.Kind, description.Bytes)
	}
}

// readFinalValues repeats old debits and then reads every key that the run has used.
func (w *workload) readFinalValues(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(w.session.options.finalReadTimeout, defaultFinalReadTimeout))
	defer cancel()
	var goroutines sync.WaitGroup
	for _, shard := range w.shards {
		goroutines.Go(func() { shard.readFinalShardValues(ctx) })
		goroutines.Go(func() { shard.payments.readFinalBalances(ctx) })
	}
	goroutines.Wait()
}

func (w *shardWorkload) readFinalShardValues(ctx context.Context) {
	executeUntilAnswered := func(operation history.Operation) {
		for ctx.Err() == nil && (operation.Command != history.Debit || w.session.readClock()-operation.Start < w.session.cluster.RequestIDRetention/2) {
			if outcome := w.executeOperation(ctx, operation).Outcome; outcome == history.Answered || outcome == history.Invalid {
				return
			}
		}
	}
	for _, debit := range w.finalDebits {
		executeUntilAnswered(debit)
	}
	if w.stayingKey != "" {
		executeUntilAnswered(history.Operation{Command: history.Get, Key: w.stayingKey, IsFinal: true})
	}
	for generation := range w.generation + 1 {
		register, account := w.formatKeys(generation)
		executeUntilAnswered(history.Operation{Command: history.Get, Key: register, IsFinal: true})
		executeUntilAnswered(history.Operation{Command: history.Get, Key: account, IsFinal: true})
	}
}
