package security_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// signCertificate issues a certificate as an external authority would, with the key in directory.
func signCertificate(t *testing.T, directory security.Directory, clusterID, machineName string, validity time.Duration) []tls.Certificate {
	signer, err := tls.LoadX509KeyPair(directory.GetSignerFile(), directory.GetSignerFile())
	require.NoError(t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		URIs:      []*url.URL{{Scheme: "leasekv", Host: clusterID, Path: "/machine/" + machineName}},
		NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(validity),
	}, signer.Leaf, key.Public(), signer.PrivateKey)
	require.NoError(t, err)
	return []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}
}

func TestPeerPortRefusesWrongCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	clusterID, target, absent := c.Topology.ID, c.Topology.Nodes[0], c.Topology.Nodes[1]
	require.NoError(t, c.Faults.KillAndHold(t.Context(), []topology.Node{absent}))
	for expected, presented := range map[string][]tls.Certificate{
		"connected":                     signCertificate(t, c.files, clusterID, absent.Machine, time.Hour),
		"unknown certificate authority": signCertificate(t, securitytest.CreateDirectory(t, clusterID), clusterID, absent.Machine, time.Hour),
		"expired certificate":           signCertificate(t, c.files, clusterID, absent.Machine, -time.Hour),
		"bad certificate":               signCertificate(t, c.files, "other-cluster", absent.Machine, time.Hour),
		"certificate required":          {{}},
		fmt.Sprintf(`machine \"m3\", expected \"%s\"`, absent.Machine): signCertificate(t, c.files, clusterID, "m3", time.Hour),
	} {
		certificates := securitytest.OpenStore(t, c.files, clusterID, absent.Machine).GetState().Certificates
		certificates.PeerPort.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &presented[0], nil }
		var log bytes.Buffer
		loop, isConnected := looptest.Start(t), false
		loop.Execute(func() {
			transport.New(transport.Options{
				Loop: loop.Loop, Identity: transport.Identity{ClusterID: clusterID, ID: absent.ID}, ElectionTimeout: time.Second,
				Certificates: certificates, FindMachine: func(raft.NodeID) string { return target.Machine },
				OnFrame: func(raft.NodeID, transport.Channel, []byte) {}, OnConnected: func(raft.NodeID) { isConnected = true }, OnDisconnected: func(raft.NodeID) {},
				Logger: slog.New(slog.NewTextHandler(&log, nil)),
			}).AddPeer(transport.Peer{ID: target.ID, Address: target.GetPeerAddress()})
		})
		loop.WaitUntil("the handshake has ended", func() bool { return isConnected || log.Len() > 0 })
		loop.StopAndWait()
		actual := log.String()
		if isConnected {
			actual = "connected"
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}
