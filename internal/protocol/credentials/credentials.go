// Package credentials holds what a client needs to connect to a secured cluster, and reads it from files.
package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

const (
	// MaxFileSize bounds each file of certificates, users or secrets, in bytes.
	MaxFileSize = 1 << 20
	// MaxSecretSize bounds a secret, in bytes.
	MaxSecretSize = 256
)

// Credentials secure one connection.
type Credentials struct {
	// TLS verifies the node. An empty ServerName stands for the host that is dialed. With nil, TLS is off.
	TLS *tls.Config
	// User and Secret are sent with AUTH, unless Secret is empty.
	User, Secret string
	// IsPolled permits a call of the source every second, so that connections are replaced before their secret is revoked.
	IsPolled bool
}

// Source returns the current credentials. It is called for each new connection, concurrently.
type Source = func() (Credentials, error)

// String omits the secret.
func (c Credentials) String() string { return "credentials of user " + c.User }

// ConfigureTLS returns the TLS configuration for a connection to address, a host and a port.
func (c Credentials) ConfigureTLS(address string) *tls.Config {
	config := c.TLS.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial reports an invalid address.
	}
	return config
}

// NewFileSource returns a Source that reads both files on each call, so that they can be replaced at any time.
func NewFileSource(authorityFile, user, secretFile string) Source {
	return func() (Credentials, error) {
		authorities, err := ReadAuthorities(authorityFile)
		if err != nil {
			return Credentials{}, err
		}
		secret, err := ReadSecret(secretFile)
		return Credentials{TLS: NewTLSConfig(authorities), User: user, Secret: secret, IsPolled: true}, err
	}
}

// NewTLSConfig returns the settings that all connections share. It trusts authorities alone, in both directions.
func NewTLSConfig(authorities []*x509.Certificate) *tls.Config {
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: pool, ClientCAs: pool,
		// A resumed session would skip the check against the current authorities.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ReadFile returns the content of a file without its byte-order mark.
func ReadFile(path string) ([]byte, error) {
	data, err := textfile.ReadFile(path, MaxFileSize)
	return textfile.TrimByteOrderMark(data), err
}

// ReadSecret returns the only word of a file.
func ReadSecret(path string) (string, error) {
	data, err := ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("secret file: %w", err)
	}
	words := bytes.Fields(data)
	if len(words) != 1 || len(words[0]) > MaxSecretSize {
		return "", fmt.Errorf("secret file %s must contain one word of at most %d bytes", path, MaxSecretSize)
	}
	return string(words[0]), nil
}

// ReadAuthorities returns the certificates of a PEM file.
func ReadAuthorities(path string) ([]*x509.Certificate, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("authority file: %w", err)
	}
	authorities, err := ParseAuthorities(data)
	if err != nil {
		return nil, fmt.Errorf("authority file %s: %w", path, err)
	}
	return authorities, nil
}

// ParseAuthorities refuses a damaged block, which x509.CertPool.AppendCertsFromPEM would skip.
func ParseAuthorities(data []byte) ([]*x509.Certificate, error) {
	var authorities []*x509.Certificate
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d: %w", len(authorities)+1, err)
		}
		authorities = append(authorities, certificate)
	}
	switch blockCount := bytes.Count(data, []byte("-----BEGIN")); {
	case blockCount != len(authorities):
		return nil, fmt.Errorf("only %d of %d PEM blocks are complete", len(authorities), blockCount)
	case blockCount == 0:
		return nil, errors.New("it contains no PEM certificate")
	case slices.ContainsFunc(authorities, func(certificate *x509.Certificate) bool { return !certificate.IsCA }):
		return nil, errors.New("it contains a certificate that is not an authority")
	}
	return authorities, nil
}
