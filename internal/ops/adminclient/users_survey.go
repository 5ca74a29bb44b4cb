package adminclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// usersSurvey holds the newest of what some nodes know.
type usersSurvey struct {
	client *Client
	// users is nil unless a command has shared some.
	users           *security.Users
	respondingNodes []topology.Node
}

func (s *usersSurvey) observeUsers(content string) {
	if users := security.SelectUsers(nil, content); users.GetRevision() > s.users.GetRevision() {
		s.users = users
	}
}

// selectMachineNodes returns a random node of each machine.
func (c *Client) selectMachineNodes() (selected []topology.Node) {
	for _, name := range c.cluster.GetMachineNames() {
		if nodes := c.cluster.GetMachineNodes(name); len(nodes) > 0 {
			selected = append(selected, nodes[rand.IntN(len(nodes))])
		}
	}
	return selected
}

// IsUnadopted reports whether the machines of a shard's majority respond, and no responding node has a document of this cluster.
// Its users then change only through the files. It asks one random node of each machine, so the caller must repeat it.
func (c *Client) IsUnadopted(ctx context.Context) bool {
	survey := c.surveyAdoption(ctx, c.selectMachineNodes())
	return !survey.hasDocument && c.holdsAnyMajority(survey.respondingNodes)
}

// CheckUnadopted is IsUnadopted for a command that asks once. Empty nodes count only if every machine responds, as before init,
// because a silent machine may have the document that they have lost.
func (c *Client) CheckUnadopted(ctx context.Context) error {
	survey := c.surveyAdoption(ctx, c.cluster.Nodes)
	hasSilentMachine := slices.ContainsFunc(c.cluster.Nodes, func(node topology.Node) bool { return !topology.HasMachine(survey.respondingNodes, node.Machine) })
	if survey.hasDocument || hasSilentMachine && !c.holdsAnyMajority(survey.nodesWithData) {
		return errors.New("no node has returned the configuration document, and no majority with data confirms that the cluster has none")
	}
	return nil
}

type adoptionSurvey struct {
	hasDocument bool
	// respondingNodes have no document, and include nodesWithData.
	respondingNodes, nodesWithData []topology.Node
}

func (c *Client) surveyAdoption(ctx context.Context, nodes []topology.Node) (survey adoptionSurvey) {
	defer c.pooled.CloseIdleConnections() // An admin port admits few connections.
	var mutex sync.Mutex
	_ = ForEachNode(nodes, func(node topology.Node) error { // A silent node does not count.
		status, err := c.GetStatus(ctx, node)
		mutex.Lock()
		defer mutex.Unlock()
		if origin := status.Replica.GetHistory().Origin; status.Configuration.Revision != (configuration.Revision{}) {
			survey.hasDocument = survey.hasDocument || origin == 0 || c.cluster.AcceptsIncarnation(origin)
		} else if err == nil {
			if survey.respondingNodes = append(survey.respondingNodes, node); status.Replica.Term > 0 {
				survey.nodesWithData = append(survey.nodesWithData, node)
			}
		}
		return err
	})
	return survey
}

// holdsAnyMajority is holdsMajority for at least one shard.
func (c *Client) holdsAnyMajority(nodes []topology.Node) bool {
	return slices.ContainsFunc(slot.ListShards(c.cluster.ShardCount), func(shard int) bool { return holdsMajority(nodes, c.cluster.GetLayout(shard)) })
}

// holdsMajority reports whether the machines of nodes have a majority of the voters of layout.
func holdsMajority(nodes []topology.Node, layout topology.Layout) bool {
	voters := slices.DeleteFunc(slices.Clone(layout.Nodes), func(node topology.Node) bool {
		return node.IsLearner || !topology.HasMachine(nodes, node.Machine)
	})
	return len(voters) >= raft.ComputeQuorum(layout.CountVoters())
}

// surveyUsers requires a document. The result has known, which may be nil, unless that document or one of nodes has newer users.
// The error names the nodes that have not responded.
func (c *Client) surveyUsers(ctx context.Context, nodes []topology.Node, known *security.Users) (usersSurvey, error) {
	var mutex sync.Mutex
	survey := usersSurvey{client: c, users: known}
	if known == nil {
		survey.observeUsers(c.document.Users)
	}
	path := fmt.Sprintf("%s?users=%d", adminapi.ConfigurationPath, survey.users.GetRevision())
	err := ForEachNode(nodes, func(node topology.Node) error {
		var response adminapi.ConfigurationResponse
		var report ConfigurationReport
		err := c.sendQuery(ctx, node, path, &response)
		if err == nil && (response.Incarnation == nil || *response.Incarnation != c.cluster.Incarnation) {
			return errors.New("the node is empty, or has another incarnation")
		} else if err == nil && c.document.Revision.IsBefore(response.Revision) {
			report, err = c.FetchNewerDocument(ctx, node, c.document.Revision)
		}
		mutex.Lock()
		defer mutex.Unlock()
		survey.observeUsers(response.Users)
		if document := report.Document; survey.client.document.Revision.IsBefore(document.GetRevision()) {
			survey.observeUsers(document.Users) // A node of release 0.4.0 sends no others.
			survey.client, err = survey.client.WithDocument(document)
		}
		if err == nil {
			survey.respondingNodes = append(survey.respondingNodes, node)
		}
		return err
	})
	return survey, err
}

// FetchSharedUsers requires a document. It returns the newest users of that and of the responding machines, or nil
// if no command has shared any. A machine's are newer than the document's after an offline edit.
func (c *Client) FetchSharedUsers(ctx context.Context) (*security.Users, error) {
	survey, err := c.surveyUsers(ctx, c.selectMachineNodes(), nil)
	if len(survey.respondingNodes) > 0 {
		err = nil
	}
	return survey.users, err
}
