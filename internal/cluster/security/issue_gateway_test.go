package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

func TestAuthorityRotationIncludesGateways(t *testing.T) {
	directory := security.Directory(t.TempDir())
	options := security.IssueOptions{
		ClusterID: "cards", Machines: []security.Machine{{Name: "m1", Host: "db1"}}, Validity: security.DefaultValidity, IsRenewal: true,
	}
	_, err := directory.IssueCertificates(options)
	require.NoError(t, err)
	hosts := []string{"application.internal", "10.0.0.9"}
	path, err := directory.IssueGatewayCertificate("application", security.IssueOptions{ClusterID: "cards", Validity: options.Validity, FurtherNames: hosts})
	require.NoError(t, err)

	require.NoError(t, directory.AddAuthority(options.ClusterID))
	_, err = directory.IssueCertificates(options)
	require.NoError(t, err)
	require.ErrorContains(t, directory.RemoveOldAuthorities(options.ClusterID, options.Machines), "an old authority signed "+path)
	options.RenewsGateways = true
	paths, err := directory.IssueCertificates(options)
	require.NoError(t, err)
	require.Contains(t, paths, path)
	require.NoError(t, directory.RemoveOldAuthorities(options.ClusterID, options.Machines))

	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(readFile(t, directory.GetAuthorityFile())))
	pair, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	for _, host := range hosts {
		_, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		require.NoError(t, err, host)
	}
}

func TestGatewayRoleIsStoredWithTheRolesOfEarlierReleases(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "cards", "m1")
	require.NoError(t, directory.AddUser("sidecar", security.RoleGateway))
	require.Contains(t, string(readFile(t, directory.GetUsersFile())), "name = \"sidecar\"\nrole = \"read-write\"\n")
	users, err := directory.ReadUsers()
	require.NoError(t, err)
	actual := users.ListUsers()[1]
	require.Equal(t, security.User{Name: "sidecar", Role: security.RoleGateway, SecretHashes: actual.SecretHashes}, actual)
	rules, err := security.ParseRules([]string{"@read"})
	require.NoError(t, err)
	require.ErrorContains(t, directory.EditUsers(security.NewRulesChange("sidecar", rules)), "cannot have rules and the role gateway")
}
