package adminclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/httpguard"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// ErrAccessDenied reports a wrong secret or an insufficient role, which a retry does not change.
var ErrAccessDenied = errors.New("access denied")

// ErrUsersUnconfirmed is the only ErrAccessDenied that a retry can change.
var ErrUsersUnconfirmed = fmt.Errorf("%w: %w", ErrAccessDenied, httpguard.ErrUnconfirmedUsers)

// GetCredentialSource returns the operator's credentials for cluster, or nil if it is not secured.
func GetCredentialSource(cluster *topology.Cluster) credentials.Source {
	if !cluster.IsSecured() {
		return nil
	}
	return adminapi.GetSecurityDirectory(cluster).GetOperatorSource()
}

// ListCertificateSubjects returns the machines of cluster.
func ListCertificateSubjects(cluster *topology.Cluster) []security.Machine {
	var machines []security.Machine
	for _, machine := range cluster.Machines {
		machines = append(machines, security.Machine{Name: machine.Name, Host: machine.Host})
	}
	return machines
}

// NewMachineClient is NewClient for the processes of a machine, which hold no secret. On a secured
// cluster it presents the machine's certificate, and may only read.
func NewMachineClient(cluster *topology.Cluster, machineName string) *Client {
	client := NewClient(cluster)
	if !cluster.IsSecured() {
		return client
	}
	source := adminapi.GetSecurityDirectory(cluster).GetMachineSource(cluster.ID, machineName)
	var previous atomic.Pointer[tls.Config]
	client.getCredentials = func() (credentials.Credentials, error) {
		current, err := source()
		if previous.Swap(current.TLS) != current.TLS {
			// An open connection has presented the previous certificate, whose authority may have been removed.
			client.pooled.CloseIdleConnections()
		}
		return current, err
	}
	return client
}

// WithoutSecret returns a client that has only the operator's certificate, or an error if the host has none.
func (c *Client) WithoutSecret() (*Client, error) {
	directory, client := adminapi.GetSecurityDirectory(c.cluster), *c
	client.getCredentials = func() (credentials.Credentials, error) {
		authorities, err := credentials.ReadAuthorities(directory.GetAuthorityFile())
		return credentials.Credentials{TLS: credentials.NewTLSConfig(authorities)}, err
	}
	_, err := directory.LoadOperatorCertificate(c.cluster.ID)
	return &client, err
}

// selectOperatorCertificate implements tls.Config.GetClientCertificate. Most requests need none, so it is omitted after any error.
func (c *Client) selectOperatorCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	if certificate, err := adminapi.GetSecurityDirectory(c.cluster).LoadOperatorCertificate(c.cluster.ID); err == nil && request.SupportsCertificate(&certificate) == nil {
		return &certificate, nil
	}
	return &tls.Certificate{}, nil
}

// CheckCredentials returns an error if the files of the client's credentials are unusable.
func (c *Client) CheckCredentials() (err error) {
	if c.getCredentials != nil {
		_, err = c.getCredentials()
	}
	return err
}

// GetSecurityStatus returns the versions of the security files that node uses.
func (c *Client) GetSecurityStatus(ctx context.Context, node topology.Node) (security.Status, error) {
	var status security.Status
	err := c.sendQuery(ctx, node, adminapi.SecurityPath, &status)
	return status, err
}

type (
	tlsConfigKey   struct{}
	commandLineKey struct{}
)

// WithCommandLine makes the requests of ctx state commandLine for the audit log.
func WithCommandLine(ctx context.Context, commandLine string) context.Context {
	return context.WithValue(ctx, commandLineKey{}, url.QueryEscape(auditlog.TruncateText(commandLine)))
}

// secureRequest adds the credentials. They are sent only to the holder of the certificate of node's machine.
func (c *Client) secureRequest(request *http.Request, node topology.Node) (*http.Request, error) {
	if c.getCredentials == nil {
		return request, nil
	}
	current, err := c.getCredentials()
	if err != nil {
		return nil, err
	}
	request.URL.Scheme = "https"
	if current.Secret != "" {
		request.SetBasicAuth(current.User, current.Secret)
		if commandLine, isSet := request.Context().Value(commandLineKey{}).(string); isSet {
			request.Header.Set(auditlog.CommandHeader, commandLine)
		}
	}
	config := current.ConfigureTLS(node.GetAdminAddress())
	if len(config.Certificates) == 0 {
		config.GetClientCertificate = c.selectOperatorCertificate
	}
	security.RequireIdentity(config, c.cluster.ID, node.Machine)
	return request.WithContext(context.WithValue(request.Context(), tlsConfigKey{}, config)), nil
}

// dialTLS has its own timeout, because net/http passes on the values of a request's context but not its end.
func dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: adminapi.ReadTimeout}, Config: ctx.Value(tlsConfigKey{}).(*tls.Config)}
	return dialer.DialContext(ctx, network, address)
}
