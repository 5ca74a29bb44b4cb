package adminclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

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
// It asks one random node of each machine, so the caller must repeat it.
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

// EstablishUsers follows the adoption of a cluster. If that is secured, it stores the users of the operator's file unless
// the document has some, and waits until the responding nodes admit them.
func (s *DocumentStore) EstablishUsers(ctx context.Context) error {
	if !s.GetClient().cluster.IsSecured() {
		return nil
	}
	if s.GetClient().document.Users == "" {
		if _, _, err := s.GetClient().EditUsers(ctx, func(*security.Users) error { return nil }); err != nil {
			return fmt.Errorf("the cluster admits nobody until leasekv adopt runs on a host with users.toml: %w", err)
		}
	}
	client := s.GetClient()
	return ForEachNode(client.cluster.Nodes, func(node topology.Node) error {
		return RetryUntilSuccess(ctx, func() error {
			if status, _ := client.GetSecurityStatus(ctx, node); status.AreUsersUnconfirmed { // A silent node confirms them at its return.
				return ErrUsersUnconfirmed
			}
			return nil
		})
	})
}

// CheckUpgrade returns an error if a machine's release is too old, or if it admits other users than those of the document, as
// release 0.5.0 does before an adoption or after an offline edit. A new process would silently replace them.
func (c *Client) CheckUpgrade(ctx context.Context) error {
	digest := c.document.ParseUsers().ComputeDigest()
	return ForEachNode(c.selectMachineNodes(), func(node topology.Node) error {
		switch status, err := c.GetStatus(ctx, node); { // The caller reports a silent node.
		case status.ProcessID == 0 || status.Replica.SupportedFeatureVersion > raft.FeatureVersionCorrections:
		case err != nil:
			return err
		case status.Security != nil && status.Security.Users != digest && status.Configuration.HasCache:
			return errors.New("it admits the users of its users.toml, but this release admits only those of the configuration group: " + configuration.UsersUpgradeAdvice)
		}
		return nil
	})
}

// CheckUsersAdmitted returns an error if the leader of a shard admits no user. Only the operator's certificate gets such a status.
func (s ClusterStatus) CheckUsersAdmitted() error {
	for _, shard := range s.Shards {
		if leader := shard.FindLeaderMember(); leader != nil && leader.Status.Security != nil && leader.Status.Security.AreUsersUnconfirmed {
			return fmt.Errorf("machine %s admits no user, because it has no confirmed configuration document with users: if no machine has one, run leasekv adopt", leader.Machine)
		}
	}
	return nil
}
