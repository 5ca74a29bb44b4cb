package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

func TestServiceLeavesTheCPUOfABusyWorkerAndReturns(t *testing.T) {
	allowedCPUs, err := affinity.GetAllowed()
	require.NoError(t, err)
	allCPUs := affinity.ListCPUs(allowedCPUs)
	ownCPUs := allCPUs[len(allCPUs)-1:]
	g := &gateway{options: Options{LoopCPUs: []int{allCPUs[0], allCPUs[0], ownCPUs[0]}}}
	var actual [][]int
	var service errgroup.Group
	service.Go(func() error {
		return g.runPlacedService(func() error {
			for _, isLenderBusy := range []bool{false, true, false} {
				g.placeService(isLenderBusy)
				cpus, err := affinity.GetAllowed()
				if err != nil {
					return err
				}
				actual = append(actual, affinity.ListCPUs(cpus))
			}
			return nil
		})
	})
	require.NoError(t, service.Wait())
	require.Equal(t, [][]int{ownCPUs, allCPUs, ownCPUs}, actual)
}
