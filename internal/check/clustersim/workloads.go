package clustersim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/chaos"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// workloads is the state of the clients.
type workloads struct {
	sampled *chaos.SampledWorkload
	// primary is the process that has started sampled.
	primary *simkernel.Process
	// operations is indexed by the shard that first had the keys.
	operations [][]history.Operation
	// senders is indexed by the ID of a process.
	senders map[int]chaos.Sender
	// lastWriteTimes holds, by the name of a client and a shard, the start of the last answered write.
	lastWriteTimes map[string]time.Duration
	// workloadContext ends when no client may begin another request.
	workloadContext context.Context
	cancelWorkloads context.CancelFunc
	// runningCount counts the goroutines of startWorker.
	runningCount int
	keyspace
	feedWatcher
}

// checkNames maps the promises of package history to checks.
var checkNames = map[history.Promise]sim.Check{
	history.P1: sim.CheckDurability, history.P2: sim.CheckLinearizability, history.P4: sim.CheckLinearizability,
	history.P7: sim.CheckExactlyOnce, history.P8: sim.CheckConservation, history.P9: sim.CheckFeed,
}

// Record implements chaos.OperationRecorder.
func (r *run) Record(shard int, operation history.Operation) {
	r.operations[shard] = append(r.operations[shard], operation)
	r.countPath(fmt.Sprintf("operation/%s/%s", operation.Command, operation.Outcome))
	if r.isTraced && operation.Command != history.Consume {
		r.writeTrace("%s: %s %s %s: %v", describeProcess(simkernel.GetCurrentProcess()), operation.Key, operation.RequestID, operation.Outcome, &operation)
	}
}

// startClient runs setUp in a new process of m, and returns after it. The process lives on.
func (r *run) startClient(m *simkernel.Machine, name string, setUp func()) *simkernel.Process {
	isSetUp := make(chan struct{})
	p := m.StartProcess([]string{name}, nil, func() {
		setUp()
		close(isSetUp)
		select {}
	})
	<-isSetUp
	return p
}

// startWorker runs work in the calling process, which must outlast the run.
func (r *run) startWorker(work func()) {
	r.runningCount++
	go func() {
		work()
		r.runningCount--
	}()
}

// newProcessContext returns a context that ends with workloadContext. A child of that one would run the functions of
// context.AfterFunc in the process that cancels it.
func (r *run) newProcessContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		<-r.workloadContext.Done()
	}()
	return ctx
}

// repeatRequest calls request after random intervals, until the workloads stop.
func (r *run) repeatRequest(meanInterval time.Duration, request func()) {
	for clock.SleepUntilDone(r.workloadContext, r.random.drawInterval(meanInterval)) {
		request()
	}
}

func (r *run) dialClient() *client.Client {
	connection, err := client.Dial(context.Background(), client.Options{
		Addresses: r.cluster.ListSeedAddresses(0), Incarnation: r.cluster.Incarnation.String(), GetCredentials: adminclient.GetCredentialSource(r.cluster),
	})
	if err != nil {
		r.failCheck(sim.CheckLiveness, "dial the new cluster: %v", err)
	}
	return connection
}

func (r *run) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	return respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(r.cluster))(ctx, address)
}

func (r *run) getGatewayAddress(m *machine) string {
	return net.JoinHostPort(m.Address.String(), strconv.Itoa(r.cluster.GatewayPort))
}

// startWorkloads shares the same keys between Go clients on two hosts, a client of the gateways, and a reader on each machine.
func (r *run) startWorkloads() {
	r.operations, r.senders, r.lastWriteTimes = make([][]history.Operation, r.settings.ShardCount), map[int]chaos.Sender{}, map[string]time.Duration{}
	r.workloadContext, r.cancelWorkloads = context.WithCancel(context.Background())
	r.primary = r.startClient(r.applications[0], "client", func() {
		var err error
		selectSender := func() chaos.Sender { return r.senders[simkernel.GetCurrentProcess().ID] }
		if r.sampled, err = chaos.StartSampledWorkload(context.Background(), r.cluster, r.startTime, r, selectSender); err != nil {
			r.failCheck(sim.CheckLiveness, "start the workload: %v", err)
		}
		r.startSampledWorkers(chaos.NewClientSender(r.dialClient()))
		shard := r.random.IntN(r.settings.ShardCount)
		ctx := r.newProcessContext()
		r.startWorker(func() { r.sampled.WritePayments(ctx, shard) })
		r.startWorker(func() { r.sampled.ReadPayments(ctx, shard) })
	})
	r.startClient(r.applications[1], "client", func() {
		connection := r.dialClient()
		r.startSampledWorkers(chaos.NewClientSender(connection))
		r.startKeyspaceWorkers(connection)
		go r.watchFeed(connection)
	})
	r.startClient(drawElement(r.random, r.applications...), "pool", func() {
		r.startSampledWorkers(chaos.NewGatewaySender(r.cluster))
		r.startPipelines()
		r.startAccessProbes()
	})
	for _, m := range r.machines {
		r.startLocalReader(m)
	}
}

// startSampledWorkers cancels no request, so that one without an end is detected.
func (r *run) startSampledWorkers(sender chaos.Sender) {
	p := simkernel.GetCurrentProcess()
	r.senders[p.ID] = r.permitOutOfMemory(sender)
	for shard := range r.settings.ShardCount {
		name := fmt.Sprintf("%s to shard %d", describeProcess(p), shard)
		r.lastWriteTimes[name] = 0
		for range 2 {
			r.startWorker(func() {
				r.repeatRequest(2*r.settings.RequestInterval, func() {
					if operation := r.sampled.ExecuteOperation(context.Background(), shard, r.random.Rand); operation.Outcome == history.Answered && operation.Command != history.Get {
						r.lastWriteTimes[name] = max(r.lastWriteTimes[name], operation.Start)
					}
				})
			})
		}
	}
}

// startLocalReader reads through the gateway and the nodes of m, which it still reaches when m is cut off.
func (r *run) startLocalReader(m *machine) {
	addresses := []string{r.getGatewayAddress(m)}
	for _, node := range r.cluster.GetMachineNodes(m.Name) {
		addresses = append(addresses, node.GetClientAddress())
	}
	for index, address := range addresses {
		m.StartProcess([]string{"reader"}, nil, func() {
			connection := &respconn.Conn{Address: address, Dial: r.dialSocket}
			r.senders[simkernel.GetCurrentProcess().ID] = r.newReadSender(connection, index > 0 && r.random.drawBool(0.5))
			r.repeatRequest(time.Duration(1+3*min(index, 1))*r.settings.RequestInterval, func() {
				r.sampled.ReadRegister(context.Background(), r.random.IntN(r.settings.ShardCount))
			})
		})
	}
}

func (r *run) newReadSender(connection *respconn.Conn, isReadOnly bool) chaos.Sender {
	return func(ctx context.Context, operation *history.Operation) (reply resp.Reply, err error) {
		ctx, cancel := context.WithTimeout(ctx, r.cluster.Timing.GetMinElectionTimeout()/4)
		defer cancel()
		if isReadOnly && !connection.IsOpen() {
			_, err = connection.Execute(ctx, "READONLY")
		}
		if err == nil {
			reply, err = connection.Execute(ctx, "GET", operation.Key)
		}
		if err != nil {
			err = errors.Join(client.ErrNotExecuted, err)
		}
		return reply, err
	}
}

// checkResumption expects that each client writes to each shard again.
func (r *run) checkResumption() {
	healTime := simkernel.GetTime()
	for _, name := range sortKeys(r.lastWriteTimes) {
		r.waitUntil("a write of "+name+" succeeds", func() bool { return r.lastWriteTimes[name] > healTime })
	}
	r.result.ResumeTime = (simkernel.GetTime() - healTime).Seconds() / r.cluster.Timing.ElectionTimeout.Seconds()
}

func (r *run) stopWorkloads() {
	r.cancelWorkloads()
	r.waitUntil("every request has ended", func() bool { return r.runningCount == 0 })
}

func (r *run) checkWorkloads() {
	finished := make(chan *history.Run)
	r.primary.StartGoroutine(func() { finished <- r.sampled.FinishRun(context.Background()) })
	description := <-finished
	for _, message := range description.Errors {
		r.failCheck(sim.CheckFeed, "%s", message)
	}
	for _, verdict := range history.CheckOperations(description, r.operations) {
		r.failCheck(checkNames[verdict.Promise], "%v", verdict.Findings[0])
	}
}
