package adminclient

import (
	"context"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Fork holds documents of one epoch that cannot be in one history, because the log of the configuration group has been rolled back.
type Fork struct {
	// Stored is in the log of the group's leader, and Others are copies on the machines.
	Stored *configuration.Document
	Others []*configuration.Document
}

// FindFork follows a successful ConfirmDocument. It returns nil unless a responding machine holds a document that the leader's log lacks.
func (s *DocumentStore) FindFork(ctx context.Context) (*Fork, error) {
	s.mutex.Lock()
	client, leader := s.client, s.leader
	s.mutex.Unlock()
	var mutex sync.Mutex
	copies := []*configuration.Document{client.document}
	_ = ForEachNode(client.selectMachineNodes(), func(node topology.Node) error { // A silent machine is examined by a later call.
		report, err := client.FetchNewerDocument(ctx, node, configuration.Revision{})
		mutex.Lock()
		defer mutex.Unlock()
		if report.Document != nil && report.Document.Incarnation == client.document.Incarnation {
			copies = append(copies, report.Document)
		}
		return err
	})
	// This read follows the others, so without a fork it includes them.
	report, err := client.GetGroupClient().fetchConfiguration(ctx, leader, client.document.Revision, "&confirm&stored")
	if err != nil {
		return nil, AnnotateError(leader, err)
	} else if !report.IsLeader {
		return nil, ErrGroupUnavailable
	} else if report.StoredDocument == nil { // The group is starting.
		return nil, nil
	}
	stored, err := configuration.DecodeDocument(report.StoredDocument)
	if err != nil {
		return nil, err
	}
	if copies = slices.DeleteFunc(copies, func(other *configuration.Document) bool { return !stored.Contradicts(other) }); len(copies) == 0 {
		return nil, nil
	}
	return &Fork{stored, copies}, nil
}
