package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A heartbeat follows the rewound append, so its own hint is higher. If that hint won, the leader would
// rewind to the same position forever.
func TestRejectionHintDoesNotRiseUntilAnAppendConnects(t *testing.T) {
	network := &testNetwork{t: t}
	network.createCluster([]string{"3"})
	node := network.nodes[2]
	sendAppends := func(messages ...Message) (hint Position) {
		for _, message := range messages {
			message.Type, message.To, message.From = MessageAppend, node.id, NodeID(1+message.Term%2)
			message.Append.Round, message.Append.MaxPromise = 1, network.timing.ElectionTimeout
			network.deliverMessage(&message)
		}
		network.queue = nil
		for network.processNode(node) {
		}
		return network.queue[0].AppendResponse.Hint
	}
	sendAppends(Message{Term: 5, Append: &Append{Previous: Position{Index: 1, Term: 1}}, Entries: []Entry{{Index: 2, Term: 3}, {Index: 3, Term: 5}}})
	rewound, heartbeat := Message{Term: 8, Append: &Append{Previous: Position{Index: 3, Term: 4}}}, Message{Term: 8, Append: &Append{Previous: Position{Index: 5, Term: 8}}}
	require.Equal(t, Position{Index: 3, Term: 5}, sendAppends(heartbeat))
	require.Equal(t, Position{Index: 2, Term: 3}, sendAppends(rewound, heartbeat), "one response to both")
	require.Equal(t, Position{Index: 2, Term: 3}, sendAppends(heartbeat), "a late heartbeat")
	connecting := Message{Term: 8, Append: &Append{Previous: Position{Index: 2, Term: 3}}, Entries: []Entry{{Index: 3, Term: 4}}}
	require.Equal(t, rewound.Append.Previous, sendAppends(connecting, heartbeat))
}
