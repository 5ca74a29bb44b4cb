package chaos

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// This file holds the scenarios in which two sides lose each other, while a third reaches both.

// detourTimeout is far above the time that a gateway needs to find another path.
const detourTimeout = 10 * time.Second

// cutMachineLinks cuts a leading machine from one other machine. With three replicas, that leaves one relay.
func cutMachineLinks(s *script) {
	s.shard = pickRandom(s.random, s.targetNodes).Shard
	s.findRoles()
	s.cutSides(s.selectMachineNodes(s.leader.Machine, 1), s.selectMachineNodes(s.followers[0].Machine, 1))
}

func cutZoneLink(s *script) { s.cutSides(s.listZoneNodes(leaderZone), s.listZoneNodes("z2")) }

// cutSides cuts the sides twice, so that the gateways also return to the direct path, and restarts a relay in the second cut.
func (s *script) cutSides(left, right []topology.Node) {
	for round := range 2 {
		s.beginFault(cutFromMachines(right), left...)
		s.beginFault(cutFromMachines(left), right...)
		if !s.expectGatewayWrites(slices.Concat(left, right)) {
			return
		}
		if round == 1 && s.local.hasServices {
			sides := listMachineNames(slices.Concat(left, right))
			relays := slices.DeleteFunc(s.cluster.GetMachineNames(), func(name string) bool { return slices.Contains(sides, name) })
			s.runStep("restart the relays", func(ctx context.Context) error {
				return s.local.Faults.ChangeGateways(ctx, relays, func(faults *faultapi.GatewayFaults) { faults.IsKilled = true })
			})
			s.expectGatewayWrites(slices.Concat(left, right))
		}
		s.sleepTimeouts(0.5)
		s.endAllFaults()
		s.sleepTimeouts(0.7)
	}
}

func listMachineNames(nodes []topology.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Machine)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// cutFromMachines cuts the links of nodes to peers, and the connections of their gateways to the machines of peers.
func cutFromMachines(peers []topology.Node) faultKind {
	kind := cutLinks(faultapi.DirectionBoth, peers...)
	// A node without a peer of its shard on the other side has no frame to cut.
	kind.begin = changeSettings(func(settings *faultapi.Settings) {
		settings.Links = append(settings.Links, newCutRule(faultapi.DirectionBoth, peers))
	})
	kind.changeService = func(faults *faultapi.GatewayFaults, isActive bool) {
		if faults.CutMachines = nil; isActive {
			faults.CutMachines = listMachineNames(peers)
		}
	}
	return kind
}

// expectGatewayWrites expects that the gateway of each machine of nodes gets a write executed by every shard.
func (s *script) expectGatewayWrites(nodes []topology.Node) (isMet bool) {
	isMet = true
	slotMap, keys := s.cluster.BuildSlotMap(), map[int]string{}
	for number := 0; len(keys) < s.cluster.ShardCount; number++ {
		key := "absent:" + strconv.Itoa(number)
		keys[slotMap.FindKeyShard([]byte(key))] = key
	}
	for _, name := range s.listWholeMachines(nodes) {
		address, _ := s.cluster.FindGatewayAddress(name)
		connection := &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(s.cluster))}
		ctx, cancel := context.WithTimeout(s.ctx, detourTimeout)
		for _, s.shard = range s.listShards() {
			// Other faults may end single attempts.
			err := adminclient.RetryUntilSuccess(ctx, func() error {
				reply, err := connection.Execute(ctx, "DEL", keys[s.shard])
				if err == nil && reply.Kind == resp.KindError {
					return fmt.Errorf("the reply is %q", reply.Bytes)
				}
				return err
			})
			isMet = isMet && err == nil
			s.recordExpectation(history.Expectations, err == nil, "the gateway of %s reaches the leader within %v (error: %v)", name, detourTimeout, err)
		}
		cancel()
		connection.Close()
	}
	return isMet
}
