package configuration

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
)

func TestRetiredFeedNeedsTheGroupOrTheShards(t *testing.T) {
	c := startCluster(t, "--shards=1", "--tls")
	initial := c.openStore().GetClient()
	c.requireSuccess("shard", "resize", "2")
	c.requireSuccess("shard", "resize", "1", "--retire-after=0s")
	current := c.openStore().GetClient()
	confirmFeeds := func(client *adminclient.Client) (feedCount int, err error) {
		document, err := client.ConfirmFeeds(testcluster.NewContext(t), client.GetCluster(), client.GetDocument())
		if err != nil {
			return 0, err
		}
		return len(document.FeedEnds), nil
	}
	requireCurrentResult := func(client *adminclient.Client) {
		testcluster.WaitUntil(t, func() error {
			feedCount, err := confirmFeeds(client)
			require.True(t, err != nil || feedCount == 2, "expected 2 feeds, actual %d", feedCount)
			return err
		})
	}
	nodeAddress := current.GetCluster().GetMachineNodes("m1")[0].GetClientAddress()
	stream := feedstream.FormatKey(current.GetCluster().Incarnation.String(), 1, "0")
	requireAnswers := func() {
		for _, address := range []string{nodeAddress, c.getGatewayAddress("m1")} {
			c.waitForReply(stream, address, "admin", "FEEDS")
			c.waitForReply("*0\r\n", address, "admin", "FEEDREAD", stream, "0", "1", "JSON")
		}
	}
	requireCurrentResult(initial)
	requireAnswers()

	c.stopGroup()
	requireCurrentResult(current)
	requireAnswers()
	// With this revision, the call cannot replace the initial document with that of a node.
	outdated := *initial.GetDocument()
	outdated.Revision = current.GetDocument().Revision
	testcluster.WaitForValue(t, "refuted", func() string {
		_, err := initial.ConfirmFeeds(testcluster.NewContext(t), initial.GetCluster(), &outdated)
		require.Error(t, err)
		if strings.Contains(err.Error(), "shard 0 has begun move") {
			return "refuted"
		}
		return err.Error()
	})

	c.killMachines("m2", "m3")
	for _, command := range []string{"FEEDS", "FEEDREAD " + stream + " 0 1 JSON", "XREAD STREAMS " + stream + " 0"} {
		c.waitForReply("TRYAGAIN this node cannot confirm", nodeAddress, "admin", strings.Fields(command)...)
	}
}
