package security

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// gatewayProtocol is the ALPN name with which a machine's gateway asks a node to request its certificate. Other
// clients get no such request, which some would answer with a certificate of another authority.
const gatewayProtocol = "leasekv-gateway"

// admitGateways requires that PeerPort is complete.
func (c *Certificates) admitGateways() {
	c.ClientPort.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, gatewayProtocol) {
			return c.PeerPort, nil
		}
		return c.ClientPort, nil
	}
}

// GetGatewayCredentials returns the credentials with which the gateway of the store's machine connects to nodes.
func (s *Store) GetGatewayCredentials() (credentials.Credentials, error) {
	config := s.GetState().Certificates.PeerPort.Clone()
	config.NextProtos = []string{gatewayProtocol}
	return credentials.Credentials{TLS: config, IsPolled: true}, nil
}

// OpenGatewayStore is OpenStore for a gateway outside the cluster's machines. Its Certificates have only a ClientPort.
func OpenGatewayStore(directory Directory, certificateFile string) (*Store, error) {
	return openStore(directory, certificateFile, func() (*Certificates, error) {
		pair, err := readKeyPair(certificateFile)
		if err != nil {
			return nil, err
		}
		if time.Now().After(pair.Leaf.NotAfter) {
			return nil, fmt.Errorf("certificate file %s: the certificate expired at %v", certificateFile, pair.Leaf.NotAfter)
		}
		config := credentials.NewTLSConfig(nil)
		config.Certificates = []tls.Certificate{pair}
		allowTLS12(config)
		return &Certificates{ClientPort: config, expiry: pair.Leaf.NotAfter}, nil
	})
}
