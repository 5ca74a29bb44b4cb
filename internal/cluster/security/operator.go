package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// OperatorName is the machine name in a certificate that has the role admin on the admin and monitor ports. No machine or user can have it.
const OperatorName = "@operator"

// DefaultOperatorValidity is the lifetime of the result of IssueOperatorCertificate. It is short, because no command revokes a certificate.
const DefaultOperatorValidity = 24 * time.Hour

// GetOperatorFile returns the path of the operator's certificate and key.
func (d Directory) GetOperatorFile() string { return d.joinPath("operator.pem") }

func newOperatorTemplate(clusterID string, validity time.Duration) *x509.Certificate {
	template := newTemplate(clusterID, OperatorName, validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	template.URIs = []*url.URL{formatIdentity(clusterID, OperatorName)}
	return template
}

// IssueOperatorCertificate creates or replaces GetOperatorFile, for a host without the authority's key.
func (d Directory) IssueOperatorCertificate(clusterID string, validity time.Duration) error {
	return d.runLocked(func() error {
		signer, err := d.readSigner(clusterID)
		if err != nil {
			return err
		}
		return writeKeyPair(d.GetOperatorFile(), "", newOperatorTemplate(clusterID, validity), &signer)
	})
}

// LoadOperatorCertificate signs a certificate with the authority's key if d has that.
// Otherwise it returns that of GetOperatorFile, or else of any machine.
func (d Directory) LoadOperatorCertificate(clusterID string) (tls.Certificate, error) {
	authorities, _ := credentials.ReadAuthorities(d.GetAuthorityFile()) // The caller reports an invalid file.
	if signer, err := d.readSigner(clusterID); err == nil && slices.ContainsFunc(authorities, signer.Leaf.Equal) {
		// The key stays in this process, so a short lifetime would only fail on hosts whose clocks differ.
		template := newOperatorTemplate(clusterID, 0)
		template.NotBefore, template.NotAfter = signer.Leaf.NotBefore, signer.Leaf.NotAfter
		data, _, err := createKeyPair(template, &signer)
		if err != nil {
			return tls.Certificate{}, err
		}
		return tls.X509KeyPair(data, data)
	}
	if pair, err := readKeyPair(d.GetOperatorFile()); err == nil && time.Now().Before(pair.Leaf.NotAfter) && CheckIdentity(pair.Leaf, clusterID, OperatorName) == nil {
		return pair, nil
	}
	fileNames, _ := fs.Glob(os.DirFS(string(d)), filepath.Base(d.GetMachineFile("*"))) // The pattern is valid.
	for _, fileName := range fileNames {
		name := strings.TrimSuffix(strings.TrimPrefix(fileName, "machine-"), ".pem")
		if certificates, err := d.ReadCertificates(clusterID, Machine{Name: name}); err == nil {
			return certificates.AdminPort.Certificates[0], nil
		}
	}
	return tls.Certificate{}, fmt.Errorf("%s has no valid authority.pem, operator.pem or machine-NAME.pem", d)
}
