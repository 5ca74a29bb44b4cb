package client

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// Credentials secure one connection: TLS (a *tls.Config) verifies the node, and User and Secret are sent with AUTH.
type Credentials = credentials.Credentials

// ErrAuthentication is the cause of a failure when a node refuses the credentials.
var ErrAuthentication = respconn.ErrAuthentication

// NewFileCredentials returns a value for Options.GetCredentials. It reads the cluster's ca.pem and the
// secret of user for each new connection and every second, so both files can be replaced while the client runs.
func NewFileCredentials(authorityFile, user, secretFile string) func() (Credentials, error) {
	return credentials.NewFileSource(authorityFile, user, secretFile)
}
