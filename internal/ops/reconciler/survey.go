package reconciler

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// survey holds what the responding nodes of the shards know.
type survey struct {
	// client has the newest of their documents and layouts.
	client    *adminclient.Client
	responses map[topology.Node]adminapi.ConfigurationResponse
	// layouts holds the newest one that each shard's logs have committed, if any.
	layouts map[int]topology.Layout
	// err names the nodes that have not responded.
	err error
}

// surveyNodes asks the nodes of the client's cluster, and again as long as their answers name further nodes.
func surveyNodes(ctx context.Context, client *adminclient.Client) (s survey, err error) {
	s = survey{client: client, layouts: map[int]topology.Layout{}}
	s.responses, s.err = client.CollectDetails(ctx, client.GetCluster().Nodes)
	for node, response := range s.responses {
		if layout := response.Layout; layout != nil && layout.Revision.Number > s.layouts[node.Shard].Revision.Number {
			s.layouts[node.Shard] = *layout
		}
		if known := s.client.GetDocument().GetRevision(); known.IsBefore(response.Revision) {
			report, err := client.FetchNewerDocument(ctx, node, known)
			if report.Document != nil && report.Document.Incarnation == client.GetCluster().Incarnation {
				s.client, err = s.client.WithDocument(report.Document)
			}
			if err != nil {
				return s, adminclient.AnnotateError(node, err)
			}
		}
	}
	s.client = s.client.WithCluster(s.client.GetCluster().MergeLayouts(s.listLayouts()...))
	for _, node := range s.client.GetCluster().Nodes {
		if _, wasAsked := client.GetCluster().FindNode(node.ID); !wasAsked {
			return surveyNodes(ctx, s.client)
		}
	}
	return s, context.Cause(ctx)
}

func (s survey) listLayouts() []topology.Layout { return slices.Collect(maps.Values(s.layouts)) }

func (s survey) isRunning(machine string) bool {
	for node, response := range s.responses {
		if node.Machine == machine && response.HasCache {
			return true
		}
	}
	return false
}

func (s survey) startEpoch(document *configuration.Document) (*configuration.Document, error) {
	return document.StartEpoch(configuration.Recovery{Layouts: s.listLayouts(), IsRunning: s.isRunning, Now: time.Now(), Random: rand.Uint64()})
}

// RecordLayouts brings the document up to date with the shards' logs, after a command has changed them without a plan.
func RecordLayouts(ctx context.Context, store *adminclient.DocumentStore) error {
	s, err := surveyNodes(ctx, store.GetClient())
	if err != nil {
		return err
	}
	return store.UpdateDocument(ctx, func(document *configuration.Document) error {
		for shard, layout := range s.layouts {
			document.RecordLayout(shard, layout)
		}
		return nil
	})
}

// SurveyMachines returns the newest document of the responding nodes, if any, and the machines that may hold a newer one
// because they do not respond. Nodes without a supervisor have no configuration group, so no machine counts beside those.
func SurveyMachines(ctx context.Context, client *adminclient.Client) (document *configuration.Document, silentMachines []string, err error) {
	s, err := surveyNodes(ctx, client)
	if err != nil {
		return nil, nil, err
	}
	hasResponded, isSupervised := map[string]bool{}, false
	for node, response := range s.responses {
		hasResponded[node.Machine], isSupervised = true, isSupervised || response.HasCache
	}
	for _, node := range s.client.GetCluster().Nodes {
		if isSupervised && !node.IsLearner && !hasResponded[node.Machine] && !slices.Contains(silentMachines, node.Machine) {
			silentMachines = append(silentMachines, node.Machine)
		}
	}
	return s.client.GetDocument(), silentMachines, nil
}
