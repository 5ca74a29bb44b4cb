package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrUnsupervised means that a node has no supervisor that could run the configuration group.
var ErrUnsupervised = errors.New("a configuration group needs leasekv machine on every machine")

// AdoptionOptions configures AdoptCluster.
type AdoptionOptions struct {
	// IsNewCluster omits the entry in each shard that voids the delayed steps of earlier commands. After init or restore there is none.
	IsNewCluster bool
	// Layouts, unless nil, holds by shard those of a restore in progress, whose shards have no leaders yet.
	Layouts []topology.Layout
	// OnOffered, unless nil, runs once the supervisors can fetch the first document.
	OnOffered func()
}

// AdoptCluster gives a serving cluster a configuration group, unless it has one. It resumes an interrupted call.
func AdoptCluster(ctx context.Context, client *adminclient.Client, options AdoptionOptions) (*adminclient.DocumentStore, error) {
	status := client.GetClusterStatus(ctx)
	incarnation, err := status.FindOrigin()
	if err != nil {
		return nil, err
	}
	if client.GetDocument() != nil && client.GetDocument().Incarnation != incarnation {
		client, _ = client.WithDocument(nil) // It cannot fail without a document.
	}
	// The layouts of the cluster file supply only addresses.
	s, err := surveyNodes(ctx, client.WithCluster(client.GetCluster().AdoptIncarnation(incarnation)))
	if err != nil {
		return nil, err
	}
	document := s.client.GetDocument()
	if document == nil {
		if err := cmp.Or(checkSupport(status, options), s.err); err != nil {
			return nil, fmt.Errorf("%w; nothing was changed", err)
		}
		if document, err = s.buildFirstDocument(ctx, options); err != nil {
			return nil, err
		}
	}
	store, err := s.startGroup(ctx, document, options.OnOffered)
	if errors.Is(err, adminclient.ErrMachineBound) { // An earlier group had this epoch, and every machine has lost its directory.
		if document, err = s.startEpoch(document); err == nil {
			return s.startGroup(ctx, document, options.OnOffered)
		}
	}
	return store, err
}

// checkSupport requires a response of every node, because a silent machine may hold a document.
func checkSupport(status adminclient.ClusterStatus, options AdoptionOptions) error {
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			switch {
			case member.Status == nil:
				return fmt.Errorf("every node must respond, and node %d on %s does not: %s", member.ID, member.Machine, member.Error)
			case !member.Status.Configuration.HasCache:
				return fmt.Errorf("%w, and node %d on %s runs without one", ErrUnsupervised, member.ID, member.Machine)
			}
		}
		if leader := shard.FindLeaderMember(); !options.IsNewCluster && leader != nil && leader.Status.Replica.FeatureVersion < raft.FeatureVersionConfiguration {
			return fmt.Errorf("shard %d has not raised its feature version yet: repeat the command", shard.Shard)
		}
	}
	return nil
}

func (s survey) buildFirstDocument(ctx context.Context, options AdoptionOptions) (*configuration.Document, error) {
	cluster, err := fetchLeaderLayouts(ctx, s.client, options.Layouts)
	if err != nil {
		return nil, err
	}
	// The machines' files count, not the operator's.
	settings := s.responses[s.client.GetCluster().Nodes[0]].Settings
	if cluster, err = cluster.WithSettings(settings); err != nil {
		return nil, err
	}
	var users string
	if own, err := adminapi.GetSecurityDirectory(s.client.GetCluster()).ReadUsers(); err == nil && cluster.IsSecured() {
		users = string(own.Format())
	}
	document, err := configuration.NewDocument(cluster, users)
	if err == nil {
		document.AdoptSettings(s.listSettings())
	}
	if err == nil && options.Layouts == nil {
		err = recordSlotTables(ctx, s.client.WithCluster(cluster), document)
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(append(s.listLayouts(), options.Layouts...), func(layout topology.Layout) bool { return layout.GroupEpoch != 0 }) {
		// Every machine has lost the document of an earlier group, unless a concurrent adoption has overtaken the survey.
		if s, err = surveyNodes(ctx, s.client); err != nil || s.client.GetDocument() != nil {
			return s.client.GetDocument(), err
		}
		return s.startEpoch(document)
	}
	if !options.IsNewCluster {
		document.AddMarkingPlan("adopt")
	}
	return document, nil
}

// fetchLeaderLayouts returns the cluster with the layouts of its leaders, or known if that is not nil, and the listen hosts of its machines.
func fetchLeaderLayouts(ctx context.Context, client *adminclient.Client, known []topology.Layout) (*topology.Cluster, error) {
	cluster := client.GetCluster()
	listenHosts, layouts := client.FetchListenHosts(ctx, cluster.Nodes), make([]topology.Layout, cluster.ShardCount)
	err := adminclient.RunLimited(ctx, len(layouts), len(layouts), func(ctx context.Context, shard int) (err error) {
		var leader topology.Node
		if known != nil {
			layouts[shard] = known[shard]
			layouts[shard].Nodes = slices.Clone(known[shard].Nodes)
		} else if leader, err = client.WaitForLeader(ctx, shard); err == nil {
			layouts[shard], err = client.FetchLayout(ctx, leader)
		}
		for index, node := range layouts[shard].Nodes {
			if listenHost, found := listenHosts[node.Machine]; found {
				layouts[shard].Nodes[index].ListenHost = listenHost
			}
		}
		return err
	})
	return cluster.ReplaceLayouts(maps.Collect(slices.All(layouts))), err
}

// startGroup makes the supervisors start the nodes of document's group, initializes them, and stores document in them.
func (s survey) startGroup(ctx context.Context, document *configuration.Document, onOffered func()) (*adminclient.DocumentStore, error) {
	nodes := slices.SortedFunc(maps.Keys(s.responses), func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	isStarted := document.Revision.Index > 0
	if !isStarted && len(nodes) > 0 {
		// A node keeps the first document of a revision, so concurrent commands continue with the same one.
		_, offerErr := s.client.OfferDocument(ctx, nodes[:1], document)
		report, err := s.client.FetchNewerDocument(ctx, nodes[0], configuration.Revision{})
		if document = report.Document; document == nil || offerErr != nil {
			return nil, cmp.Or(offerErr, adminclient.AnnotateError(nodes[0], cmp.Or(err, errors.New("it has restarted: repeat the command"))))
		}
	}
	client, err := s.client.WithDocument(document)
	if err != nil {
		return nil, err
	}
	store, err := adminclient.NewDocumentStore(client)
	if err != nil || isStarted {
		return store, err
	}
	// A node that misses an offer gets the document from its supervisor.
	if _, _ = client.OfferDocument(ctx, nodes, document); onOffered != nil {
		onOffered()
	}
	err = adminclient.RetryUntilSuccess(ctx, func() error {
		if store.ConfirmDocument(ctx) != nil && store.GetClient().GetDocument().Revision.Index == 0 {
			if _, err := store.GetClient().GetGroupClient().InitializeCluster(ctx); errors.Is(err, adminclient.ErrMachineBound) {
				return adminclient.MarkPermanent(err)
			} else if err != nil {
				return err
			}
		}
		return store.UpdateDocument(ctx, func(*configuration.Document) error { return nil })
	})
	if err != nil {
		return nil, fmt.Errorf("the configuration group has not started, and leasekv adopt resumes that: %w", err)
	}
	return store, nil
}
