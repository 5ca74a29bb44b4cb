package hints

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestDelayedPublishWaitsForOneSendInterval(t *testing.T) {
	now, sendCount := time.Unix(1, 0), 0
	gossip := NewGossip(Options{
		ShardCount: 1, DelaysPublish: true,
		Send: func(raft.NodeID, []byte) { sendCount++ }, Now: func() time.Time { return now },
	})
	gossip.HandleConnected(2)
	gossip.Process()
	gossip.PublishLeader(0, 1, 1)
	if actual := gossip.Process(); actual != sendInterval || sendCount != 0 {
		t.Fatalf("expected a wait of %v and no message, actual %v and %d", sendInterval, actual, sendCount)
	}
	now = now.Add(sendInterval)
	if gossip.Process(); sendCount != 1 {
		t.Fatalf("expected 1 message after the delay, actual %d", sendCount)
	}
}
