package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestReplicaAnswersReadsButGetsNoWriteWhileTheLeaderIsLost(t *testing.T) {
	for name, loseNode := range map[string]func(*mockNode){
		"kill":    (*mockNode).stopNode,
		"silence": func(node *mockNode) { node.setScript(func([]string) string { return stopReplying }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startMockCluster(t, 1, 2)[0]
			leader, replica := nodes[0], nodes[1]
			replica.setScript(answerAsLeader)
			replica.setRaftRole("follower")
			client := dialMock(t, leader, Options{})
			checkGet(t, client, "before")
			loseNode(leader)
			debitResult := make(chan error, 1)
			handler := HandlerFunc(func(_ Reply, err error) { debitResult <- err })
			require.NoError(t, client.Submit(handler, []byte("DEBIT"), []byte("key"), []byte("1"), []byte("id")))
			checkGet(t, client, "during")
			require.NotEmpty(t, replica.getCommands("READONLY"))
			waitUntil(t, "the replica is probed repeatedly", func() bool { return len(replica.getCommands("EXISTS")) > 5 })
			require.Empty(t, replica.getCommands("DEBIT"))

			replica.setRaftRole("leader")
			require.NoError(t, <-debitResult)
		})
	}
}

func TestReadSlowerThanReadTimeoutIsAnswered(t *testing.T) {
	t.Parallel()
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(func(arguments []string) string {
		time.Sleep(routing.ReadTimeout * 3 / 2)
		return answerAsLeader(arguments)
	})
	checkGet(t, dialMock(t, node, Options{}), "key")
}

func (n *mockNode) setRaftRole(role string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.identity = resp.AppendBulk(nil, "cluster_id:blue\r\nshard:0\r\nraft_role:"+role+"\r\n")
}
