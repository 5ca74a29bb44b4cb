package adminapi

import "fmt"

// FormatHandoverName returns the abstract Unix address on which the gateway of a resolved listenAddress waits for its successor.
func FormatHandoverName(listenAddress string) string {
	return fmt.Sprintf("@leasekv-gateway/%.90s", listenAddress)
}
