package client

import (
	"errors"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/routing"
	"github.com/bellhaven-pay/leasekv/internal/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

func TestDefaultRetryTimeoutIsWithinEveryRetention(t *testing.T) {
	if actual := routing.DefaultRetryTimeout + routing.WriteTimeout; actual >= topology.MinRequestIDRetention {
		t.Fatalf("expected the last attempt to end before %v, actual %v", topology.MinRequestIDRetention, actual)
	}
}

func TestDialRefusesRetryTimeoutThatOutlastsRequestIDs(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	retention := cluster.Topology.RequestIDRetention
	for timeout, expected := range map[time.Duration]error{retention - time.Second: nil, retention: ErrInvalidArgument} {
		client, actual := Dial(t.Context(), Options{Addresses: cluster.GetAddresses(), RetryTimeout: timeout})
		if !errors.Is(actual, expected) {
			t.Errorf("RetryTimeout %v: expected error %v, actual %v", timeout, expected, actual)
		}
		if actual == nil {
			client.Close()
		}
	}
}
