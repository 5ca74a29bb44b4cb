package supervisor

import (
	"context"
	"log/slog"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// issueCertificates creates the missing security files of a secured cluster that runs on this host alone.
func issueCertificates(cluster *topology.Cluster) error {
	if !cluster.IsSecured() {
		return nil
	}
	_, err := adminapi.GetSecurityDirectory(cluster).IssueCertificates(security.IssueOptions{
		ClusterID: cluster.ID, Machines: adminclient.ListCertificateSubjects(cluster), Validity: security.DefaultValidity,
	})
	if err != nil {
		return err
	}
	return adminclient.NewClient(cluster).CheckCredentials()
}

// openGuard returns the guard of the monitor port of node's machine, which is nil unless the cluster is secured.
// It reloads the machine's security files until ctx is done.
func (s *supervisor) openGuard(ctx context.Context, cluster *topology.Cluster, node topology.Node) (*httpguard.Guard, error) {
	if !cluster.IsSecured() {
		return nil, nil
	}
	store, err := adminapi.OpenSecurityStore(cluster, node)
	if err != nil {
		return nil, err
	}
	logger := s.Logger.With("machine", node.Machine)
	s.followUsers(ctx, store)
	store.ReloadFiles(logger)
	go store.WatchFiles(ctx, logger, func() {})
	auditHandler := slog.NewTextHandler(auditWriter(s.Directory.joinPath(logDirectoryName)), nil)
	return httpguard.New(store, slog.New(slog.NewMultiHandler(logger.Handler(), auditHandler))), nil
}
