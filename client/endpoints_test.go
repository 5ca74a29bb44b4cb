package client

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// startMockEndpoint returns an endpoint of all leaders in shards, which defers the reply to every GET.
func startMockEndpoint(t *testing.T, shards [][]*mockNode) *mockNode {
	endpoint, tag := startMockCluster(t, 1, 1)[0][0], resp.Tag(0)
	endpoint.identity = resp.AppendBulk(nil, "cluster_id:blue\r\nshard:any\r\n")
	endpoint.setScript(func(arguments []string) string {
		if tag++; arguments[0] != "GET" {
			return "+OK\r\n"
		}
		return string(resp.AppendDeferredHeader(resp.AppendPlaceholder(nil, tag), tag)) + answerAsLeader(arguments)
	})
	machine := []string{endpoint.address}
	for _, nodes := range shards {
		machine = append(machine, nodes[0].address)
	}
	for _, nodes := range shards {
		nodes[0].setScript(scriptCommand("CLUSTER", string(resp.AppendCommand([]byte("*1\r\n"), machine...))))
	}
	return endpoint
}

func TestShardsShareAnEndpointAndSurviveItsLoss(t *testing.T) {
	shards := startMockCluster(t, 4, 1)
	endpoint := startMockEndpoint(t, shards)
	client, stop := dialMock(t, shards[0][0], Options{}), make(chan struct{})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(stop)
	for reader := range 16 {
		readers.Go(func() {
			for index := 0; ; index++ {
				key := fmt.Sprint(reader, ":", index)
				reply, err := client.Execute(t.Context(), "GET", key)
				select {
				case <-stop:
					return
				default:
				}
				if !assert.NoError(t, err) || !assert.Equal(t, key, string(reply.Bytes)) {
					return
				}
			}
		})
	}
	waitUntil(t, "the endpoint receives reads", func() bool { return len(endpoint.getCommands("GET")) > 2000 })
	endpoint.stopNode()
	previousCount := len(shards[3][0].getCommands("GET"))
	waitUntil(t, "the nodes receive reads", func() bool { return len(shards[3][0].getCommands("GET")) > previousCount+100 })
}
