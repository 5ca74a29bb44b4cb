package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// startSecuredNode returns a node with the certificate of machineName. machines is its view, and is accessed on its loop.
func startSecuredNode(t *testing.T, id raft.NodeID, directory security.Directory, machineName string, machines map[raft.NodeID]string) *testNode {
	n := startNode(t, newIdentity(id))
	n.loop.Execute(func() { n.transport.options.FindMachine = func(id raft.NodeID) string { return machines[id] } })
	n.loadCertificates(t, directory, machineName)
	return n
}

func (n *testNode) loadCertificates(t *testing.T, directory security.Directory, machineName string) {
	certificates := securitytest.OpenStore(t, directory, "blue", machineName).GetState().Certificates
	n.loop.Execute(func() { n.transport.SetCertificates(certificates) })
}

func TestDialerRefusesCertificateOfAnotherMachine(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1", "m3")
	dialer := startSecuredNode(t, 1, directory, "m1", map[raft.NodeID]string{2: "m2"})
	dialer.addPeer(startSecuredNode(t, 2, directory, "m3", nil).peer)
	dialer.waitForLog(`belongs to machine \"m3\", expected \"m2\"`)
	if dialer.loop.StopAndWait(); dialer.connections != 0 {
		t.Errorf("expected no connection, actual %d", dialer.connections)
	}
}

func TestUnlistedPeerIsDisconnectedOnceItsMachineIsKnownToDiffer(t *testing.T) {
	directory, machines := securitytest.CreateDirectory(t, "blue", "m1", "m3"), map[raft.NodeID]string{}
	host, unlisted := startSecuredNode(t, 1, directory, "m1", machines), startSecuredNode(t, 2, directory, "m3", nil)
	unlisted.addPeer(host.peer)
	expectDelivery(unlisted, host, "hello")
	host.loop.Execute(func() {
		machines[2] = "m2"
		if host.transport.CheckCertificates(); host.disconnections != 1 {
			t.Errorf("expected 1 disconnection, actual %d", host.disconnections)
		}
	})
	unlisted.waitForLog("refused by the peer: node 2: the certificate belongs to machine")
}

func TestOnlyRemovalOfAuthorityClosesConnection(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1", "m2")
	first, second := startSecuredNode(t, 1, directory, "m1", nil), startSecuredNode(t, 2, directory, "m2", nil)
	second.addPeer(first.peer)
	expectDelivery(second, first, "hello")
	require.NoError(t, directory.AddAuthority("blue"))
	securitytest.RenewCertificates(t, directory, "blue", time.Hour, "m1", "m2")
	first.loadCertificates(t, directory, "m1")
	first.loop.Execute(func() {
		if first.disconnections != 0 {
			t.Errorf("expected no disconnection after a renewal, actual %d", first.disconnections)
		}
	})
	require.NoError(t, directory.RemoveOldAuthorities("blue", nil))
	first.loadCertificates(t, directory, "m1")
	first.waitForLog("no trusted authority signed the certificate")
	// The old authority has signed the new one, so second accepts first. It is first that refuses the new connection.
	second.waitForLog("certificate required")
	second.loadCertificates(t, directory, "m2")
	expectDelivery(second, first, "with the new authority")
}
