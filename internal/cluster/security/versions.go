package security

import "crypto/tls"

// allowTLS12 admits the clients whose platform lacks TLS 1.3, such as .NET before Windows Server 2022.
// It permits only the cipher suites with forward secrecy and authenticated encryption, like TLS 1.3.
func allowTLS12(configs ...*tls.Config) {
	for _, config := range configs {
		config.MinVersion = tls.VersionTLS12
		config.CipherSuites = []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		}
	}
}
