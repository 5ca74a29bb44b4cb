package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// reportGroupFailures prints why a node of the configuration group exits, such as an occupied port, until stop is called.
// The start of the group waits for every node, and its supervisor restarts that one, so the operator need only remove the cause.
func reportGroupFailures(ctx context.Context, output io.Writer, client *adminclient.Client) (stop func()) {
	const pollInterval = time.Second
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		startTime, lastCauses := time.Now(), map[string]string{}
		for clock.SleepUntilDone(ctx, pollInterval) {
			for _, machine := range client.GetCluster().Machines {
				status, _ := client.GetMachineStatus(ctx, machine.Name) // The command's own error names a silent node.
				for _, failure := range status.Failures {
					if configuration.IsGroupNode(failure.Node) && failure.Age < time.Since(startTime) && lastCauses[machine.Name] != failure.Cause {
						lastCauses[machine.Name] = failure.Cause
						fmt.Fprintf(output, "waiting for the configuration group, whose node on machine %s cannot start: %s\n", machine.Name, failure.Cause)
					}
				}
			}
		}
	})
	return func() {
		cancel()
		poller.Wait()
	}
}
