package transport

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// startTLS secures a new connection, if the cluster is secured. address is empty for an accepted one.
func (t *Transport) startTLS(conn *eventloop.Conn, address string) {
	switch certificates := t.options.Certificates; {
	case certificates == nil:
	case address == "":
		conn.AcceptTLS(certificates.PeerPort, string(appendFrame(nil, channelRefusal, []byte("this port requires TLS"))))
	default:
		config := certificates.PeerPort.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
		conn.ConnectTLS(config)
	}
}

// checkCertificate returns an error unless conn has the certificate of the machine of node id. A node that
// is not known yet needs that of any machine of the cluster, until CheckCertificates knows better.
func (t *Transport) checkCertificate(conn *eventloop.Conn, id raft.NodeID) error {
	if t.options.Certificates == nil {
		return nil
	}
	if err := t.options.Certificates.CheckPeer(conn.GetVerifiedChains(), t.options.FindMachine(id)); err != nil {
		return fmt.Errorf("node %d: %w", id, err)
	}
	return nil
}

// SetCertificates replaces Options.Certificates. Connections stay open unless their authority is removed.
func (t *Transport) SetCertificates(certificates *security.Certificates) {
	t.options.Certificates = certificates
	t.CheckCertificates()
}

// CheckCertificates closes the connections that a handshake would now refuse for their authority or
// machine. It must be called when the results of Options.FindMachine change.
func (t *Transport) CheckCertificates() {
	for _, link := range slices.Collect(maps.Values(t.links)) {
		if session := link.current; session != nil {
			if err := t.checkCertificate(session.conn, link.peer.ID); err != nil {
				session.abortSession(err)
			}
		}
	}
}
