package topology

import (
	"net/netip"
	"path/filepath"
	"regexp"
)

// DefaultSecurityDirectory is the security_directory of a generated cluster with TLS.
const DefaultSecurityDirectory = "security"

// pathPattern admits printable ASCII, for which Go's quoting is valid TOML.
var pathPattern = regexp.MustCompile(`^[ -~]*$`)

// IsSecured reports whether every port of the cluster requires TLS and authentication.
func (c *Cluster) IsSecured() bool { return c.SecurityDirectory != "" }

// ResolveSecurityDirectory returns the path of security_directory on this host.
func (c *Cluster) ResolveSecurityDirectory() string {
	if filepath.IsAbs(c.SecurityDirectory) {
		return c.SecurityDirectory
	}
	return filepath.Join(c.BaseDirectory, c.SecurityDirectory)
}

// IsValidHost reports whether host is a host name or an IP address, without a port or a zone.
func IsValidHost(host string) bool {
	const maxHostLength = 253
	address, err := netip.ParseAddr(host)
	return err == nil && address.Zone() == "" || len(host) <= maxHostLength && hostNamePattern.MatchString(host)
}
