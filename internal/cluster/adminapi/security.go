package adminapi

import (
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// ErrNotSecured is the result of a security operation on a cluster without TLS.
var ErrNotSecured = errors.New("the cluster file sets no security_directory")

// GetSecurityDirectory returns the security directory of cluster.
func GetSecurityDirectory(cluster *topology.Cluster) security.Directory {
	return security.Directory(cluster.ResolveSecurityDirectory())
}

// OpenSecurityStore loads the security files of the machine of node.
func OpenSecurityStore(cluster *topology.Cluster, node topology.Node) (*security.Store, error) {
	return security.OpenStore(GetSecurityDirectory(cluster), cluster.ID, security.Machine{Name: node.Machine, Host: node.Host})
}

const SecurityPath = "/v1/security"
