package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

const (
	identityScheme     = "leasekv"
	identityPathPrefix = "/machine/"
)

// Machine is the subject of a certificate.
type Machine struct{ Name, Host string }

// formatIdentity returns the URI, a subject alternative name, that binds a certificate to a cluster and a machine.
func formatIdentity(clusterID, machineName string) *url.URL {
	return &url.URL{Scheme: identityScheme, Host: clusterID, Path: identityPathPrefix + machineName}
}

// CheckIdentity returns an error unless certificate was issued to the named machine of the cluster. With an
// empty machineName, any machine of the cluster is accepted. It does not verify the chain.
func CheckIdentity(certificate *x509.Certificate, clusterID, machineName string) error {
	index := slices.IndexFunc(certificate.URIs, func(uri *url.URL) bool {
		return uri.Scheme == identityScheme && strings.HasPrefix(uri.Path, identityPathPrefix)
	})
	if index < 0 {
		return fmt.Errorf("the certificate has no URI name of the form %s", formatIdentity(clusterID, "NAME"))
	}
	uri := certificate.URIs[index]
	switch actual := strings.TrimPrefix(uri.Path, identityPathPrefix); {
	case uri.Host != clusterID:
		return fmt.Errorf("the certificate belongs to cluster %q, expected %q", uri.Host, clusterID)
	case machineName != "" && actual != machineName:
		return fmt.Errorf("the certificate belongs to machine %q, expected %q", actual, machineName)
	}
	return nil
}

// RequireIdentity makes the handshakes of config fail if the other side presents a certificate that CheckIdentity refuses.
func RequireIdentity(config *tls.Config, clusterID, machineName string) {
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil // ClientAuth decides whether a client needs one.
		}
		return CheckIdentity(state.PeerCertificates[0], clusterID, machineName)
	}
}

// Certificates is one version of a machine's certificate and of the authorities that it trusts. It is immutable.
type Certificates struct {
	// ClientPort, PeerPort and AdminPort configure the listeners. PeerPort also configures dials to peers.
	ClientPort, PeerPort, AdminPort *tls.Config

	clusterID   string
	authorities []*x509.Certificate
	// expiry is when the last valid chain from the machine's certificate to an authority ends.
	expiry time.Time
}

// CheckPeer returns an error unless the chains that a handshake verified belong to the named machine, and
// one ends in an authority that is still trusted. It verifies no signature, so it may run on the event loop.
func (c *Certificates) CheckPeer(chains [][]*x509.Certificate, machineName string) error {
	for _, chain := range chains {
		if slices.ContainsFunc(c.authorities, chain[len(chain)-1].Equal) {
			return CheckIdentity(chain[0], c.clusterID, machineName)
		}
	}
	return errors.New("no trusted authority signed the certificate")
}

// ReadCertificates returns an error for a certificate that the other machines or the clients would refuse.
func (d Directory) ReadCertificates(clusterID string, machine Machine) (*Certificates, error) {
	config, authorities, err := d.readMachineConfig(machine.Name)
	if err != nil {
		return nil, err
	}
	chains, err := verifyOwnCertificate(config, clusterID, machine)
	if err != nil {
		return nil, fmt.Errorf("certificate file %s: %w", d.GetMachineFile(machine.Name), err)
	}
	RequireIdentity(config, clusterID, "")
	c := &Certificates{
		ClientPort: config, PeerPort: config.Clone(), AdminPort: config.Clone(),
		clusterID: clusterID, authorities: authorities, expiry: computeExpiry(chains),
	}
	c.PeerPort.ClientAuth, c.AdminPort.ClientAuth = tls.RequireAndVerifyClientCert, tls.VerifyClientCertIfGiven
	allowTLS12(c.ClientPort, c.AdminPort)
	c.admitGateways()
	return c, nil
}

func (d Directory) readMachineConfig(name string) (*tls.Config, []*x509.Certificate, error) {
	authorities, err := credentials.ReadAuthorities(d.GetAuthorityFile())
	if err != nil {
		return nil, nil, err
	}
	pair, err := readKeyPair(d.GetMachineFile(name))
	if err != nil {
		return nil, nil, err
	}
	config := credentials.NewTLSConfig(authorities)
	config.Certificates = []tls.Certificate{pair}
	return config, authorities, nil
}

func readKeyPair(path string) (tls.Certificate, error) {
	data, err := credentials.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("certificate file: %w", err)
	}
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return pair, fmt.Errorf("certificate file %s: %w", path, err)
	}
	return pair, nil
}

func verifyOwnCertificate(config *tls.Config, clusterID string, machine Machine) (chains [][]*x509.Certificate, err error) {
	pair := config.Certificates[0]
	if err := CheckIdentity(pair.Leaf, clusterID, machine.Name); err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{DNSName: machine.Host, Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range machineKeyUsages { // Verify accepts a chain that has any one of KeyUsages.
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if chains, err = pair.Leaf.Verify(options); err != nil {
			return nil, err
		}
	}
	return chains, nil
}

func computeExpiry(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}
