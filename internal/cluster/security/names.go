package security

import (
	"crypto/x509"
	"net"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// furtherNamesPrefix starts a line before the first PEM block, which parsers ignore. The certificate alone does not
// tell the names that an operator gave, which a renewal keeps, from the resolved addresses, which it replaces.
const furtherNamesPrefix = "Further names: "

func formatFurtherNames(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return furtherNamesPrefix + strings.Join(names, " ") + "\n"
}

// readFurtherNames returns none for a file that cannot be read, because a renewal must be able to replace that.
func readFurtherNames(path string) []string {
	data, _ := credentials.ReadFile(path)
	line, _, _ := strings.Cut(string(data), "\n")
	if names, found := strings.CutPrefix(line, furtherNamesPrefix); found {
		return strings.Fields(names)
	}
	return nil
}

// addHosts makes template valid for each of hosts, which are host names or IP addresses.
func addHosts(template *x509.Certificate, hosts ...string) {
	for _, host := range hosts {
		address, name := net.ParseIP(host), strings.TrimSuffix(host, ".")
		if address != nil && !slices.ContainsFunc(template.IPAddresses, address.Equal) {
			template.IPAddresses = append(template.IPAddresses, address)
		}
		if address.IsLoopback() {
			address, name = nil, "localhost"
		}
		if address == nil && !slices.Contains(template.DNSNames, name) {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
}
