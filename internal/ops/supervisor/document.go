package supervisor

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

const (
	configurationDirectoryName = "configuration"
	documentPollInterval       = memberPollInterval / 2
	// documentFetchTimeout bounds the delay of a start while the other machines are down.
	documentFetchTimeout = time.Second
)

// GetDocumentCache returns the path of the machine's copy of the configuration document.
func (d Directory) GetDocumentCache() configuration.CacheFile {
	return configuration.CacheFile(d.joinPath(configurationDirectoryName, "document"))
}

func (d Directory) hasNodeFiles() bool {
	paths, _ := fs.Glob(os.DirFS(string(d)), "node-*/*") // The pattern is valid.
	return len(paths) > 0
}

func (d Directory) formatCacheVariable() string {
	return configuration.CacheVariable + "=" + string(d.GetDocumentCache())
}

// LoadMachineCluster returns base, the cluster file of a machine, with what its supervisor has stored: the document
// in cache, or else the layouts in membersFile. Both paths may be empty.
func LoadMachineCluster(base *topology.Cluster, cache configuration.CacheFile, membersFile string) (*topology.Cluster, *configuration.Document, error) {
	document, err := cache.LoadDocument()
	if err != nil {
		return nil, nil, err
	}
	if document == nil {
		cluster, err := base.MergeMembersFile(membersFile)
		return cluster, nil, err
	}
	cluster, err := document.ApplyToCluster(base)
	return cluster, document, err
}

// loadStoredCluster returns base if the stored file is damaged. It is only a copy of what other machines hold.
func (o Options) loadStoredCluster(base *topology.Cluster) (cluster *topology.Cluster, document *configuration.Document, isDamaged bool, err error) {
	cluster, document, err = LoadMachineCluster(base, o.Directory.GetDocumentCache(), o.Directory.GetMembersFile())
	if errors.Is(err, topology.ErrDamagedMembersFile) || errors.Is(err, configuration.ErrInvalidDocument) {
		o.Logger.Warn("fetching the configuration again, because the machine's copy is damaged", "cause", err)
		return base, nil, true, nil
	}
	if err := document.CheckFileSettings(base); err != nil {
		o.Logger.Warn("ignoring an edited setting", "cause", err)
	}
	return cluster, document, false, err
}

// getClient returns a client with the newest cluster and document.
func (s *supervisor) getClient(base *adminclient.Client) *adminclient.Client {
	client, _ := base.WithCluster(s.cluster.Load()).WithDocument(s.document.Load()) // After an error it lacks only the document.
	return client
}

// refreshDocument runs before any node has started, so that a machine that was down or wiped starts with the current members, settings and users.
func (s *supervisor) refreshDocument(ctx context.Context) error {
	known := s.document.Load()
	client, err := s.client.WithDocument(known)
	if err != nil {
		return err
	}
	client = fetchNewestDocument(ctx, client)
	document := client.GetDocument()
	// On a machine without an incarnation, nodes with data decide it.
	if document == known || document.Incarnation != s.client.GetCluster().Incarnation && (known != nil || s.Directory.hasNodeFiles()) {
		return nil
	}
	document = document.KeepWithdrawals(known)
	cluster, err := document.ApplyToCluster(s.client.GetCluster())
	if err != nil {
		return err
	}
	if err := s.Directory.GetDocumentCache().SaveDocument(document); err != nil {
		s.Logger.Warn("cannot store the configuration", "cause", err)
		return nil
	}
	s.document.Store(document)
	s.client, s.nodes = s.client.WithCluster(cluster), s.selectNodes(cluster)
	return nil
}

// fetchNewestDocument asks the group, or else the shards' nodes. It returns client if none responds, because the nodes must start without them.
func fetchNewestDocument(ctx context.Context, client *adminclient.Client) *adminclient.Client {
	if store, err := adminclient.NewDocumentStore(client); err == nil {
		ctx, cancel := context.WithTimeout(ctx, documentFetchTimeout)
		defer cancel()
		if err, client = store.ConfirmDocument(ctx), store.GetClient(); err == nil {
			return client
		}
	}
	ctx, cancel := context.WithTimeout(ctx, documentFetchTimeout)
	defer cancel()
	client, _ = client.DiscoverClient(ctx)
	return client
}

// pollDocument asks the machine's own nodes of the group, or else another, and with asksShard also a node of a shard,
// which may know a later epoch. It reports whether all have responded.
func (s *nodeSet) pollDocument(ctx context.Context, shardNode topology.Node, asksShard bool, selector int) (haveResponded bool, err error) {
	client := s.getClient(s.client)
	known := client.GetDocument()
	var nodes []topology.Node
	if known != nil {
		group := client.GetGroupClient().GetCluster()
		if nodes = slices.Clone(s.selectNodes(group)); len(nodes) < len(group.Nodes) {
			nodes = append(nodes, group.Nodes[selector%len(group.Nodes)])
		}
	}
	if asksShard {
		nodes = append(nodes, shardNode)
	}
	var mutex sync.Mutex
	newest, leaderMachine, hasLeader, hasOtherIncarnation := known, "", false, false
	// offered is the document of an empty node of this machine, which can have it only from an operator's command.
	var offered *configuration.Document
	// A newer document does not wait for a silent machine.
	remoteContext, cancelRemote := context.WithCancel(ctx)
	defer cancelRemote()
	pollErr := adminclient.ForEachNode(nodes, func(node topology.Node) error {
		isOwn, nodeContext := s.machineName == "" || s.machineName == node.Machine, ctx
		if !isOwn {
			nodeContext = remoteContext
		}
		report, err := client.FetchNewerDocument(nodeContext, node, known.GetRevision())
		mutex.Lock()
		defer mutex.Unlock()
		if isOwn && report.Document != nil && report.Incarnation == nil {
			offered = report.Document
		}
		if newest.GetRevision().IsBefore(report.Document.GetRevision()) && report.Document.Incarnation == client.GetCluster().Incarnation {
			newest = report.Document
			cancelRemote()
		}
		if report.HasLeader {
			hasLeader = true
			s.groupLeaderTime.Store(new(time.Now()))
		}
		if report.IsLeader && isOwn {
			leaderMachine = node.Machine
		}
		if node == shardNode && report.Incarnation != nil {
			hasOtherIncarnation = *report.Incarnation != client.GetCluster().Incarnation
		}
		return err
	})
	if newest == nil && offered != nil && s.canJoinIncarnation(ctx, offered.Incarnation) {
		newest = offered
	}
	if newest == known && asksShard && !hasLeader && !hasOtherIncarnation {
		newest = cmp.Or(s.searchDocument(ctx, client, shardNode), known)
	}
	if newest != known {
		err = s.applyDocument(ctx, newest)
	}
	if hasOtherIncarnation {
		err = errors.Join(err, s.updateIncarnation(ctx))
	}
	if known != nil && asksShard && !hasLeader {
		s.followShardLayout(ctx, shardNode)
	}
	return pollErr == nil, errors.Join(err, s.updateReconciler(ctx, leaderMachine))
}

// searchDocument returns a newer document than that of client from a node that client lacks and polled knows of, or nil.
// A machine that runs nodes without a document takes it only from a working group. Any other may be left from a cluster
// that the operator is about to replace, and recover passes it on.
func (s *nodeSet) searchDocument(ctx context.Context, client *adminclient.Client, polled topology.Node) *configuration.Document {
	ctx, cancel := context.WithTimeout(ctx, documentFetchTimeout)
	defer cancel()
	nodes := client.SearchUnlistedNodes(ctx, polled)
	if len(nodes) == 0 {
		return nil
	}
	known := client.GetDocument()
	report, _ := client.FetchNewerDocument(ctx, nodes[rand.IntN(len(nodes))], known.GetRevision()) // The next poll tries another.
	if report.Document == nil || !s.canJoinIncarnation(ctx, report.Document.Incarnation) {
		return nil
	}
	if known != nil || len(s.stopFunctions) == 0 {
		return report.Document
	}
	if client, err := client.WithDocument(report.Document); err == nil {
		if store, _ := adminclient.NewDocumentStore(client); store.ConfirmDocument(ctx) == nil { // It fails only without a document.
			return store.GetClient().GetDocument()
		}
	}
	return nil
}

// followShardLayout helps a machine whose document names no running node of the group. What node has heard
// from its own shard stops it if it was removed, and gives further addresses to ask for a document.
func (s *nodeSet) followShardLayout(ctx context.Context, node topology.Node) {
	current := s.cluster.Load()
	if !slices.Contains(s.selectNodes(current), node) {
		return
	}
	if next, err := s.client.WithCluster(current).FetchCluster(ctx, node); err == nil && next != current {
		s.updateProcesses(ctx, next)
	}
}

// applyDocument saves the document first, because a new node reads its own ports from it.
func (s *nodeSet) applyDocument(ctx context.Context, document *configuration.Document) error {
	previous := s.cluster.Load()
	document = document.KeepWithdrawals(s.document.Load())
	cluster, err := document.ApplyToCluster(previous)
	if err == nil {
		err = s.Directory.GetDocumentCache().SaveDocument(document)
	}
	if err == nil && (!hasEqualLayouts(document, s.document.Load()) || len(cluster.Machines) != len(previous.Machines)) {
		err = s.updateLocalFiles(cluster)
	}
	if err != nil {
		return err
	}
	s.recordListingDocument(document)
	s.document.Store(document)
	s.updateProcesses(ctx, cluster)
	if cluster.GatewayPort != previous.GatewayPort {
		for _, name := range cluster.GetMachineNames() {
			s.gateways.requestUpdate(name)
		}
	}
	s.publishUsers()
	return os.RemoveAll(s.Directory.GetMembersFile())
}

func hasEqualLayouts(document, previous *configuration.Document) bool {
	return previous != nil && slices.EqualFunc(document.Shards, previous.Shards, func(a, b configuration.Shard) bool { return a.Layout.Revision == b.Layout.Revision })
}

// discardDocument runs when the machine takes another incarnation, or finds its copy damaged.
func (s *supervisor) discardDocument() error {
	s.document.Store(nil)
	s.publishUsers()
	return errors.Join(os.RemoveAll(string(s.Directory.GetDocumentCache())), os.RemoveAll(s.Directory.GetMembersFile()))
}
