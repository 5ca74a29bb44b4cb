package stockclients

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const promisedCallTimeout = 2 * time.Second

func skipUnlessTimeLimitsAreTested(t *testing.T) {
	if os.Getenv("LEASEKV_TEST_TIME_LIMITS") != "1" {
		t.Skip("set LEASEKV_TEST_TIME_LIMITS=1 on an otherwise idle host")
	}
}

func TestTimeLimitOfReads(t *testing.T) {
	skipUnlessTimeLimitsAreTested(t)
	libraries := findInstalledLibraries(t)
	for name, inject := range nodeFaults {
		for _, machineCount := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " ", machineCount), func(t *testing.T) {
				// The fault outlasts the election.
				runOutages(t, libraries, outagePlan{inject: inject, machineCount: machineCount, trialCount: 1, faultDuration: 13 * time.Second, readTimeout: promisedCallTimeout})
			})
		}
	}
}

func TestTimeLimitOfDebitsWithTheFastProfile(t *testing.T) {
	skipUnlessTimeLimitsAreTested(t)
	const roundCount, faultRound = 80, 10
	libraries := findInstalledLibraries(t)
	for name, inject := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: outageMachineCount, Profile: topology.ProfileFast})
			cards := createCards(t, cluster, 1)
			callers, leader := openCallers(t, libraries, cluster, cards), []topology.Node{cluster.WaitForLeader(0)}
			var tasks sync.WaitGroup
			for round := range roundCount {
				for _, c := range callers {
					tasks.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), promisedCallTimeout)
						defer cancel()
						assert.NoError(t, cards[0].checkDebit(ctx, c.store), "%s, round %d", c.name, round)
					})
				}
				if round == faultRound {
					tasks.Go(func() { assert.NoError(t, inject(testcluster.NewContext(t), cluster, leader)) })
				}
				time.Sleep(readInterval)
			}
			tasks.Wait()
			assert.NoError(t, healNodesAndGateways(testcluster.NewContext(t), cluster, leader))
		})
	}
}
