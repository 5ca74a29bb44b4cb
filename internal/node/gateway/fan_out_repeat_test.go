package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestRepeatedWriteToAllShardsIsNotReportedAsUnexecuted(t *testing.T) {
	for class, expected := range map[routing.Class]string{routing.PlainWrite: "-UNCERTAIN", routing.Read: "-TRYAGAIN"} {
		s := newSimulation(t, 1)
		c := s.clients[0]
		c.session.queueFanOut(&server.DataRequest{Version: resp.Version3}, class, func() ([]part, mergeFunc) {
			return s.backend.listShardParts([][]byte{[]byte("SHARDSCRIPT")}), func([]resp.Reply) []byte { return nil }
		})
		c.session.RunQueue()
		for s.now < 3*s.backend.options.RetryTimeout {
			s.runFor(routing.MonitorInterval)
			s.backend.repeatFanOuts()
		}
		require.Equal(t, []string{expected}, c.listOutcomes())
	}
}
