package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// DefaultValidity is the lifetime of a machine's certificate.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// clockTolerance backdates certificates, for machines whose wall clock is behind.
	clockTolerance = 24 * time.Hour
	// maxCrossCertificateCount bounds the earlier authorities to which a chain leads, and thereby the size of a handshake.
	maxCrossCertificateCount = 3
)

var machineKeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// IssueOptions describes the certificates that IssueCertificates creates.
type IssueOptions struct {
	ClusterID string
	Machines  []Machine
	Validity  time.Duration
	// IsRenewal also replaces the certificates that exist.
	IsRenewal bool
	// RenewsGateways replaces each certificate of IssueGatewayCertificate by one for the same names.
	RenewsGateways bool
	// FurtherNames are host names and IP addresses besides each machine's own, such as that of a load balancer.
	// With nil, a renewal keeps those of the previous certificate.
	FurtherNames []string
	// Addresses holds the IP addresses of host names, for clients that resolve a name before they verify the certificate.
	Addresses map[string][]string
}

// IssueCertificates creates the missing certificates of the machines, and returns the paths that it wrote. In a new
// directory it first creates the authority and DefaultUser. An existing certificate that is not valid is an error.
func (d Directory) IssueCertificates(options IssueOptions) (paths []string, err error) {
	for _, machine := range options.Machines {
		if err := checkName("machine", machine.Name); err != nil {
			return nil, err
		}
	}
	if err := vfs.CreateDirectory(string(d)); err != nil {
		return nil, fmt.Errorf("security directory: %w", err)
	}
	err = d.runLocked(func() (err error) {
		if paths, err = d.initializeDirectory(options.ClusterID); err != nil {
			return err
		}
		signer, err := d.readSigner(options.ClusterID)
		if err != nil {
			return err
		}
		var failures []error
		for _, machine := range options.Machines {
			if path := d.GetMachineFile(machine.Name); options.IsRenewal || isMissing(path) {
				if err := writeMachineFile(path, options, machine, &signer); err != nil {
					return err
				}
				paths = append(paths, path)
			} else if _, err := d.ReadCertificates(options.ClusterID, machine); err != nil {
				failures = append(failures, fmt.Errorf("%w; leasekv certs --renew replaces it", err))
			}
		}
		if options.RenewsGateways {
			renewed, err := d.renewGatewayCertificates(options, &signer)
			paths, failures = append(paths, renewed...), append(failures, err)
		}
		return errors.Join(failures...)
	})
	return paths, err
}

// initializeDirectory writes the authority file last, so that it resumes after an interruption, and so that it
// never replaces the authority on a host that holds only a copy of the public files.
func (d Directory) initializeDirectory(clusterID string) (paths []string, err error) {
	if !isMissing(d.GetAuthorityFile()) {
		return nil, nil
	}
	if isMissing(d.GetUsersFile()) {
		users := &Users{byName: map[string]User{}}
		if err := d.addUser(users, DefaultUser, RoleAdmin); err != nil {
			return nil, err
		}
		if _, err := d.installSecrets(users); err != nil {
			return nil, err
		}
		if err := d.writeUsers(users); err != nil {
			return nil, err
		}
		paths = append(paths, d.GetUsersFile(), d.GetSecretFile(DefaultUser))
	}
	if isMissing(d.GetSignerFile()) {
		if err := writeKeyPair(d.GetSignerFile(), "", newAuthorityTemplate(clusterID), nil); err != nil {
			return nil, err
		}
		paths = append(paths, d.GetSignerFile())
	}
	signer, err := readKeyPair(d.GetSignerFile())
	if err != nil {
		return nil, err
	}
	return append(paths, d.GetAuthorityFile()), d.writeAuthorities(signer.Leaf)
}

func (d Directory) readSigner(clusterID string) (tls.Certificate, error) {
	signer, err := readKeyPair(d.GetSignerFile())
	if err != nil {
		return signer, fmt.Errorf("only the host with the authority's key can issue certificates: %w", err)
	}
	if actual := signer.Leaf.Subject.OrganizationalUnit; !slices.Equal(actual, []string{clusterID}) {
		return signer, fmt.Errorf("%s is the authority of cluster %q, expected %q", d.GetSignerFile(), strings.Join(actual, ","), clusterID)
	}
	return signer, nil
}

// AddAuthority creates an authority that is trusted beside the present ones, and signs from now on. The previous
// authority also signs it, so that a client which has read only the first certificate of the authority file, as
// keytool does, accepts the renewed certificates.
func (d Directory) AddAuthority(clusterID string) error {
	return d.runLocked(func() error {
		previous, err := d.readSigner(clusterID)
		if err != nil {
			return err
		}
		authorities, err := credentials.ReadAuthorities(d.GetAuthorityFile())
		if err != nil {
			return err
		}
		data, certificate, err := createKeyPair(newAuthorityTemplate(clusterID), nil)
		if err != nil {
			return err
		}
		crossTemplate := *certificate
		crossTemplate.SerialNumber, crossTemplate.NotAfter = nil, previous.Leaf.NotAfter
		crossChain, _, err := signCertificate(&crossTemplate, certificate.PublicKey, &previous)
		if err != nil {
			return err
		}
		if err := d.writeAuthorities(append(authorities, certificate)...); err != nil {
			return err
		}
		return vfs.ReplaceFile(d.GetSignerFile(), append(data, crossChain...), privateFileMode)
	})
}

// RemoveOldAuthorities trusts only the signing authority, which must have issued the certificate of each machine and gateway.
func (d Directory) RemoveOldAuthorities(clusterID string, machines []Machine) error {
	return d.runLocked(func() error {
		signer, err := d.readSigner(clusterID)
		if err != nil {
			return err
		}
		certificates, err := d.readGatewayCertificates(clusterID)
		if err != nil {
			return err
		}
		for _, machine := range machines {
			pair, err := readKeyPair(d.GetMachineFile(machine.Name))
			if err != nil {
				return err
			}
			certificates[d.GetMachineFile(machine.Name)] = pair.Leaf
		}
		for _, path := range slices.Sorted(maps.Keys(certificates)) {
			if certificates[path].CheckSignatureFrom(signer.Leaf) != nil {
				return fmt.Errorf("an old authority signed %s: renew the certificates first", path)
			}
		}
		return d.writeAuthorities(signer.Leaf)
	})
}

func (d Directory) writeAuthorities(authorities ...*x509.Certificate) error {
	var data []byte
	for _, authority := range authorities {
		data = append(data, encodePEM("CERTIFICATE", authority.Raw)...)
	}
	return vfs.ReplaceFile(d.GetAuthorityFile(), data, publicFileMode)
}

func newTemplate(clusterID, commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName, OrganizationalUnit: []string{clusterID}},
		NotBefore: now.Add(-clockTolerance), NotAfter: now.Add(validity),
		BasicConstraintsValid: true,
	}
}

// newAuthorityTemplate gives each authority its own name, because some clients try only one authority of a name.
func newAuthorityTemplate(clusterID string) *x509.Certificate {
	template := newTemplate(clusterID, "leasekv authority "+rand.Text()[:8], authorityValidity)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	return template
}

func newMachineTemplate(options IssueOptions, machine Machine) *x509.Certificate {
	template := newTemplate(options.ClusterID, machine.Name, options.Validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, machineKeyUsages
	template.URIs = []*url.URL{formatIdentity(options.ClusterID, machine.Name)}
	addHosts(template, slices.Concat([]string{machine.Host}, options.Addresses[machine.Host], options.FurtherNames)...)
	return template
}

func writeMachineFile(path string, options IssueOptions, machine Machine, signer *tls.Certificate) error {
	if options.FurtherNames == nil {
		options.FurtherNames = readFurtherNames(path)
	}
	return writeKeyPair(path, formatFurtherNames(options.FurtherNames), newMachineTemplate(options, machine), signer)
}

func writeKeyPair(path, preamble string, template *x509.Certificate, signer *tls.Certificate) error {
	data, _, err := createKeyPair(template, signer)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return vfs.ReplaceFile(path, append([]byte(preamble), data...), privateFileMode)
}

// createKeyPair returns a certificate and its new key as PEM. With a nil signer, it is self-signed.
func createKeyPair(template *x509.Certificate, signer *tls.Certificate) ([]byte, *x509.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	} else if template.NotAfter.After(signer.Leaf.NotAfter) {
		return nil, nil, fmt.Errorf("the validity must end before the authority's, at %s", signer.Leaf.NotAfter.Format(time.DateOnly))
	}
	chain, certificate, err := signCertificate(template, key.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return append(chain, encodePEM("PRIVATE KEY", encodedKey)...), certificate, err
}

// signCertificate returns a new certificate as PEM, followed by those that lead from signer to the earlier authorities.
// It omits one that would expire first, because some clients refuse any chain with an expired certificate.
func signCertificate(template *x509.Certificate, key crypto.PublicKey, signer *tls.Certificate) (chain []byte, certificate *x509.Certificate, err error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key, signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	chain = encodePEM("CERTIFICATE", encoded)
	for index := 1; index < min(len(signer.Certificate), 1+maxCrossCertificateCount); index++ {
		cross, err := x509.ParseCertificate(signer.Certificate[index])
		if err != nil {
			return nil, nil, err
		}
		if template.IsCA || cross.NotAfter.After(template.NotAfter) {
			chain = append(chain, encodePEM("CERTIFICATE", cross.Raw)...)
		}
	}
	certificate, err = x509.ParseCertificate(encoded)
	return chain, certificate, err
}

func encodePEM(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}
