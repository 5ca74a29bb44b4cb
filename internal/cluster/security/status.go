package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// Status identifies loaded files by digests, which are equal on two nodes if the contents are.
type Status struct {
	Certificate       string    `json:"certificate"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	Authorities       string    `json:"authorities"`
	Users             string    `json:"users"`
	// ReloadError says why files on disk are not in use.
	ReloadError string `json:"reload_error,omitempty"`
	// AreUsersUnconfirmed is true while the cluster may have newer users, so that no user has any permission.
	AreUsersUnconfirmed bool `json:"are_users_unconfirmed,omitempty"`
}

func newStatus(certificates *Certificates, users *Users) Status {
	return Status{
		Certificate: digestChain(certificates.ClientPort.Certificates[0]), CertificateExpiry: certificates.expiry,
		Authorities: digestCertificates(certificates.authorities...), Users: users.ComputeDigest(),
	}
}

func digestCertificates(certificates ...*x509.Certificate) string {
	var data []byte
	for _, certificate := range certificates {
		data = append(data, certificate.Raw...)
	}
	return formatDigest(data)
}

func digestChain(pair tls.Certificate) string {
	return formatDigest(slices.Concat(pair.Certificate...))
}

func formatDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:6])
}

// DescribeDifference returns "" if a node of the named machine with the given status has no invalid file,
// and uses the certificates that d holds.
func (d Directory) DescribeDifference(machineName string, status Status) string {
	if status.ReloadError != "" {
		return strings.ReplaceAll(status.ReloadError, "\n", "; ")
	}
	authorities, authoritiesErr := credentials.ReadAuthorities(d.GetAuthorityFile())
	pair, pairErr := readKeyPair(d.GetMachineFile(machineName))
	for _, err := range []error{authoritiesErr, pairErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "cannot be compared with this host's " + strings.ReplaceAll(err.Error(), "\n", "; ")
		}
	}
	switch {
	case authoritiesErr == nil && digestCertificates(authorities...) != status.Authorities:
		return "differs from " + d.GetAuthorityFile()
	case pairErr == nil && digestChain(pair) != status.Certificate:
		return "differs from " + d.GetMachineFile(machineName)
	}
	return ""
}
