// Package demo starts a temporary cluster, kills a machine under a checked load, and reports the result.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

const (
	// DefaultSteadyDuration is the default of Options.SteadyDuration.
	DefaultSteadyDuration = 15 * time.Second
	startTimeout          = time.Minute
	// gatewayLoadDivisor leaves the gateways their CPU time on the same host (journal/gateway.md).
	gatewayLoadDivisor = 5
)

var errInterrupted = errors.New("the demo was interrupted")

// Options configures a demonstration.
type Options struct {
	Size
	// Executable is the path of the leasekv binary.
	Executable string
	// Profile names the cluster's timing. Empty selects the default.
	Profile string
	// BasePort 0 selects free ports.
	BasePort int
	// IsDirect sends the peak load to the nodes, instead of a part of it to the gateways.
	IsDirect bool
	// SteadyDuration is the measured time before the fault.
	SteadyDuration time.Duration
	// Output receives the steps and the report, and Messages the progress display.
	Output, Messages io.Writer
}

type demo struct {
	Options
	cluster *launcher.Cluster

	displayMutex sync.Mutex
	display      *console.ProgressDisplay
}

// Run runs the demonstration, and leaves no process or file behind. It changes the CPU affinity of this process.
func Run(ctx context.Context, options Options) (err error) {
	if options.SteadyDuration < time.Second {
		return fmt.Errorf("duration %v must be at least 1s", options.SteadyDuration)
	}
	path, removeDirectory, err := createTemporaryDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeDirectory()) }()

	d := &demo{Options: options, display: console.NewProgressDisplay(options.Messages)}
	if err = d.startCluster(ctx, path); err == nil {
		defer d.cluster.Close() // A failure of the supervisor has already failed the demonstration.
		err = d.runLoad(ctx)
	}
	d.display.ClearLine()
	if err != nil && ctx.Err() != nil {
		return errInterrupted
	}
	return err
}

func (d *demo) startCluster(ctx context.Context, directory string) (err error) {
	d.printStep("Starting %d shards x %d nodes, one process each, in %s", d.ShardCount, replicaCount, directory)
	startTime := time.Now()
	d.cluster, err = launcher.LaunchCluster(ctx, launcher.Options{
		Executable: d.Executable, Directory: supervisor.Directory(directory), ShardCount: d.ShardCount, ReplicaCount: replicaCount, Profile: d.Profile,
		SeparatesCPUs: d.hasGeneratorCPUs(), ClientCPUCount: d.ThreadCount, BasePort: d.BasePort,
	})
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	d.printStep("Every shard holds a lease after %.1f s", time.Since(startTime).Seconds())
	return nil
}

func (d *demo) runLoad(ctx context.Context) error {
	options := d.getLoadOptions()
	options.Addresses, options.ReadTimeout = d.cluster.GetAddresses()[:replicaCount], readDeadline
	leader, err := d.cluster.Admin.WaitForLeader(ctx, 0)
	if err != nil {
		return err
	}
	target := "the nodes"
	if !d.IsDirect {
		options.ReadRate, options.WriteRate = math.Floor(options.ReadRate/gatewayLoadDivisor), math.Floor(options.WriteRate/gatewayLoadDivisor)
		options.Gateways = d.listGatewaysExcept(leader.Machine)
		target = fmt.Sprintf("the gateways of %d machines", len(options.Gateways))
	}
	options.OnProgress = func(progress bench.Progress) {
		d.displayMutex.Lock()
		defer d.displayMutex.Unlock()
		d.display.ShowProgress(progress)
	}
	d.printStep("Loading %s cardholders", console.FormatCount(int64(options.KeyCount)))
	load, err := bench.PrepareLoad(ctx, options)
	if err != nil {
		return err
	}
	defer load.Close()

	d.printStep("Sending %s reads/s and %s debits/s to %s, and checking every answer",
		console.FormatCount(int64(options.ReadRate)), console.FormatCount(int64(options.WriteRate)), target)
	faultContext, cancelFault := context.WithCancel(ctx)
	var fault *failover
	var faultErr error
	var faultRunner sync.WaitGroup
	faultRunner.Go(func() {
		defer load.Stop()
		fault, faultErr = d.killMachine(faultContext, leader.Machine, load.WaitForStart(), options.WarmUp+d.SteadyDuration)
	})
	result, err := load.Run(ctx)
	cancelFault()
	faultRunner.Wait()
	d.display.ClearLine()
	if err == nil && faultErr == nil {
		writeReport(d.Output, result, fault)
	}
	return errors.Join(err, faultErr, result.Check(false))
}

func (d *demo) listGatewaysExcept(machine string) (addresses []string) {
	for _, name := range d.cluster.Topology.GetMachineNames() {
		if address, found := d.cluster.Topology.FindGatewayAddress(name); found && name != machine {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (d *demo) printStep(format string, arguments ...any) {
	d.displayMutex.Lock()
	defer d.displayMutex.Unlock()
	d.display.ClearLine()
	fmt.Fprintf(d.Output, format+"\n", arguments...)
}
