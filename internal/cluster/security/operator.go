package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"time"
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

// LoadOperatorCertificate signs a certificate with the authority's key if d has that, and otherwise reads GetOperatorFile.
func (d Directory) LoadOperatorCertificate(clusterID string) (tls.Certificate, error) {
	if signer, err := d.readSigner(clusterID); err == nil {
		// The key stays in this process, so a short lifetime would only fail on hosts whose clocks differ.
		template := newOperatorTemplate(clusterID, 0)
		template.NotBefore, template.NotAfter = signer.Leaf.NotBefore, signer.Leaf.NotAfter
		data, _, err := createKeyPair(template, &signer)
		if err != nil {
			return tls.Certificate{}, err
		}
		return tls.X509KeyPair(data, data)
	}
	pair, err := readKeyPair(d.GetOperatorFile())
	if err != nil {
		return pair, fmt.Errorf("this host has no usable %s, and no %w", d.GetSignerFile(), err)
	}
	if time.Now().After(pair.Leaf.NotAfter) {
		return pair, fmt.Errorf("%s expired at %v: replace it with leasekv certs operator", d.GetOperatorFile(), pair.Leaf.NotAfter)
	}
	return pair, CheckIdentity(pair.Leaf, clusterID, OperatorName)
}
