package security

import (
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"maps"
	"os"
	"slices"
)

// IssueGatewayCertificate creates or replaces a server certificate for options.FurtherNames, which is no machine's identity.
func (d Directory) IssueGatewayCertificate(name string, options IssueOptions) (path string, err error) {
	if err := checkName("gateway", name); err != nil {
		return "", err
	}
	path = d.joinPath(formatGatewayFileName(name))
	return path, d.runLocked(func() error {
		signer, err := d.readSigner(options.ClusterID)
		if err != nil {
			return err
		}
		template := newGatewayTemplate(options, name)
		addHosts(template, options.FurtherNames...)
		return writeKeyPair(path, "", template, &signer)
	})
}

func formatGatewayFileName(name string) string { return "gateway-" + name + ".pem" }

func newGatewayTemplate(options IssueOptions, name string) *x509.Certificate {
	template := newTemplate(options.ClusterID, name, options.Validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	return template
}

// readGatewayCertificates returns the results of IssueGatewayCertificate by path. It omits the certificates of other issuers.
func (d Directory) readGatewayCertificates(clusterID string) (map[string]*x509.Certificate, error) {
	names, _ := fs.Glob(os.DirFS(string(d)), formatGatewayFileName("*")) // The pattern is valid.
	certificates := map[string]*x509.Certificate{}
	for _, name := range names {
		pair, err := readKeyPair(d.joinPath(name))
		if err != nil {
			return nil, err
		}
		if slices.Equal(pair.Leaf.Issuer.OrganizationalUnit, []string{clusterID}) {
			certificates[d.joinPath(name)] = pair.Leaf
		}
	}
	return certificates, nil
}

func (d Directory) renewGatewayCertificates(options IssueOptions, signer *tls.Certificate) (paths []string, err error) {
	certificates, err := d.readGatewayCertificates(options.ClusterID)
	for _, path := range slices.Sorted(maps.Keys(certificates)) {
		previous := certificates[path]
		template := newGatewayTemplate(options, previous.Subject.CommonName)
		template.DNSNames, template.IPAddresses = previous.DNSNames, previous.IPAddresses
		if err := writeKeyPair(path, "", template, signer); err != nil {
			return paths, err
		}
		paths = append(paths, path)
	}
	return paths, err
}
