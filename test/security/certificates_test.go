package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestClientsMayUseTLS12WithoutWeakCiphers(t *testing.T) {
	c := startCluster(t, 1)
	leader, current := c.WaitForLeader(0), c.readCredentials("writer")
	current.TLS.MinVersion, current.TLS.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	s := &session{t: t, socket: tls.Client(dialTCP(t, leader.GetClientAddress()), current.TLS)}
	s.expectReplies("AUTH writer "+current.Secret+"\r\nSET card 5\r\nGET card", "OK", "OK", "5")
	statusCode, _ := sendHTTP(t, current, http.MethodGet, "https://"+leader.GetAdminAddress()+"/livez")
	require.Equal(t, http.StatusOK, statusCode)
	require.ErrorContains(t, tls.Client(dialTCP(t, leader.GetPeerAddress()), current.TLS).Handshake(), "protocol version")
	weak := current.TLS.Clone()
	weak.CipherSuites = []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}
	require.ErrorContains(t, tls.Client(dialTCP(t, leader.GetClientAddress()), weak).Handshake(), "handshake failure")
}

func TestClientThatReadsOneAuthorityConnectsThroughoutARotation(t *testing.T) {
	c := startCluster(t, 1)
	var configs []*tls.Config
	for _, step := range []string{"add-authority", "add-authority", "--renew", "remove-old-authorities"} {
		c.changeFiles("certs", step)
		authorities, err := credentials.ReadAuthorities(c.files.GetAuthorityFile())
		require.NoError(t, err)
		configs = append(configs, credentials.NewTLSConfig(authorities[:1]))
		for _, config := range configs {
			config.ServerName = "localhost"
			require.NoError(t, tls.Client(dialTCP(t, c.Topology.Nodes[0].GetClientAddress()), config).Handshake(), step)
		}
	}
}

func TestCertificatesHaveResolvedAddressesAndKeepFurtherNames(t *testing.T) {
	directory := t.TempDir()
	clusterFile := filepath.Join(directory, "cluster.toml")
	require.NoError(t, os.WriteFile(clusterFile, []byte(testcluster.RequireSuccess(t, "config", "--tls", "--replicas=1", "localhost")), 0o600))
	issue := func(fileName string, arguments ...string) *x509.Certificate {
		testcluster.RequireSuccess(t, append(append([]string{"certs"}, arguments...), "--config", clusterFile)...)
		path := filepath.Join(directory, "security", fileName)
		pair, err := tls.LoadX509KeyPair(path, path)
		require.NoError(t, err)
		return pair.Leaf
	}
	require.NoError(t, issue("machine-m1.pem").VerifyHostname("127.0.0.1"))
	for _, argument := range []string{"--san=balancer.test,192.0.2.7", "--renew"} {
		certificate := issue("machine-m1.pem", argument)
		for _, host := range []string{"localhost", "127.0.0.1", "balancer.test", "192.0.2.7"} {
			require.NoError(t, certificate.VerifyHostname(host), argument)
		}
	}
	require.Error(t, issue("machine-m1.pem", "--san=").VerifyHostname("balancer.test"))

	gateway := issue("gateway-app.pem", "gateway", "app", "--host=app.test")
	require.NoError(t, gateway.VerifyHostname("app.test"))
	require.Empty(t, gateway.URIs)
	require.Equal(t, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, gateway.ExtKeyUsage)
}
