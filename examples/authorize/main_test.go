package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestAuthorizePayment(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	for _, step := range []struct {
		payment  payment
		expected string
	}{
		{payment{card: "42", id: "swipe-1", amount: 60, openingLimit: 100}, "approved: 40 remaining"},
		{payment{card: "42", id: "swipe-1", amount: 60, openingLimit: 100}, "approved: 40 remaining"},
		{payment{card: "42", id: "swipe-2", amount: 60, openingLimit: 100}, "declined: 40 remaining"},
		{payment{card: "42", id: "swipe-1", amount: 10}, "this call charged nothing"},
		{payment{card: "42", id: "swipe-3", amount: 40}, "approved: 0 remaining"},
		{payment{card: "43", id: "swipe-4", amount: 1}, "declined: unknown card"},
		{payment{card: "42", id: "swipe-5", amount: -1}, "-card, -payment and a positive -amount are required"},
	} {
		actual, err := authorizePayment(client.Options{Addresses: addresses, AllowAnyIncarnation: true}, step.payment)
		if err != nil {
			actual = fmt.Sprint(err)
		}
		if !strings.HasPrefix(actual, step.expected) {
			t.Errorf("%+v: expected %q, actual %q", step.payment, step.expected, actual)
		}
	}
}

func TestCardIsCreatedThroughAFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	leader := []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.ApplyChanges(testcluster.NewContext(t), leader, injector.IsolateNodes(cluster.Topology, leader, faultapi.DirectionBoth)))
	actual, err := authorizePayment(client.Options{Addresses: cluster.GetAddresses(), Incarnation: testcluster.FetchIncarnation(t, cluster.GetAddresses()[0])}, payment{card: "42", id: "swipe-1", amount: 60, openingLimit: 100})
	require.NoError(t, err)
	require.Equal(t, "approved: 40 remaining", actual)
}
