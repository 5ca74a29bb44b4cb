package server

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// An endpoint knows nothing of the leaders on other machines. Its nodes supply the redirects and slot maps.

// AcceptForwarded is AcceptConnection for a stream of the machine's endpoint, which has admitted and
// authenticated its client, and checks the role of each request.
func (s *Server) AcceptForwarded(stream *eventloop.Conn) eventloop.Handler {
	c := s.newConnection(stream)
	c.isForwarded = true
	s.counters.ForwardedClients++
	return c
}

// HandleStreamClose implements eventloop.StreamCloseHandler. The endpoint may have answered the queued writes
// with UNCERTAIN, so they must not be proposed after the client's next write, which arrives on another stream.
func (c *connection) HandleStreamClose() { c.dropRequests() }

// answerClientRedirect sets which addresses the redirects and slot maps of the connection name.
func answerClientRedirect(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	namesEndpoints := isKeyword(arguments[2], "endpoints")
	if !namesEndpoints && !isKeyword(arguments[2], "nodes") {
		return nil, fmt.Errorf("target %s of CLIENT REDIRECT must be NODES or ENDPOINTS", quoteArgument(arguments[2]))
	}
	c.namesEndpoints = namesEndpoints
	return resp.AppendSimpleString(output, "OK"), nil
}

// answerEndpoints lists the address of each endpoint, followed by those of its nodes.
func answerEndpoints(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	nodes := c.server.directory
	output = resp.AppendArrayHeader(output, len(nodes.endpoints))
	for _, machine := range nodes.cluster.Machines {
		if nodes.endpoints[machine.Name] != nil {
			addresses := []string{machine.GetEndpointAddress()}
			for _, node := range nodes.cluster.GetMachineNodes(machine.Name) {
				addresses = append(addresses, node.GetClientAddress())
			}
			output = resp.AppendCommand(output, addresses...)
		}
	}
	return output, nil
}

// convertAddress returns the target of a redirect to a node. A node of this machine is named itself: its
// endpoint would have used it if it could.
func (c *connection) convertAddress(nodeAddress string) string {
	nodes := c.server.directory
	if node := nodes.nodesByAddress[nodeAddress]; c.namesEndpoints && node != nil && node.machine != c.server.self.machine {
		return nodes.findEndpoint(node).address
	}
	return nodeAddress
}

// groupByEndpoint returns one view for each endpoint that has a master. It lists no replicas, because
// clients give each address a single role.
func (d *directory) groupByEndpoint(shards []shardView) (groups []shardView) {
	for _, shard := range shards {
		master := d.findEndpoint(shard.nodes[0])
		index := slices.IndexFunc(groups, func(group shardView) bool { return group.nodes[0] == master })
		if index < 0 {
			index, groups = len(groups), append(groups, shardView{nodes: []*clusterNode{master}})
		}
		// The sum, like a term, grows with each election.
		groups[index].slots, groups[index].term = append(groups[index].slots, shard.slots...), groups[index].term+shard.term
	}
	return groups
}
