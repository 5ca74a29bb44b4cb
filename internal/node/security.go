package node

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// openSecurity loads the machine's security files and keeps them current, if the cluster is secured.
func (n *node) openSecurity() (err error) {
	cluster := n.options.Cluster
	if !cluster.IsSecured() {
		return nil
	}
	if n.security, err = adminapi.OpenSecurityStore(cluster, n.self); err != nil {
		return err
	}
	if n.options.Document != nil {
		n.security.SetUsers(n.options.Document.Users)
	} else if n.options.DocumentCache == "" {
		if err := n.security.FollowUsersFile(); err != nil {
			return err
		}
	}
	if n.options.DocumentCache == "" || n.options.IsDocumentConfirmed {
		n.security.ConfirmUsers()
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.security.ReloadFiles(n.logger)
	n.closeFunctions = append(n.closeFunctions, func() error {
		cancel()
		return nil
	})
	go n.security.WatchFiles(ctx, n.logger, func() { n.loop.Post(n.applySecurity) })
	return nil
}

// applySecurity first runs before the loop, and so before any connection is accepted or completed.
func (n *node) applySecurity() {
	if n.security != nil {
		state := n.security.GetState()
		n.server.SetSecurity(state)
		n.network.transport.SetCertificates(state.Certificates)
	}
}

// findMachine returns the machine of a node according to the view or the log, or "" if the node is unknown.
func (m *members) findMachine(id raft.NodeID) string {
	if member, found := m.view.Load().FindNode(id); found {
		return member.Machine
	}
	if member := m.logged.FindNode(id); member != nil {
		return member.Machine
	}
	return ""
}
