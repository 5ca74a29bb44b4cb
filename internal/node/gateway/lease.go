package gateway

import (
	"net"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// nodeInfo is a node's reply to INFO.
type nodeInfo string

// getField returns "" for a missing field.
func (i nodeInfo) getField(name string) string {
	_, rest, _ := strings.Cut(string(i), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\r")
	return value
}

// mayUseLease reports whether the node at address may answer the gateway's reads from its lease. In the read mode
// client-lease that takes a second clock, and a hypervisor freezes all processes of one kernel together.
func (b *backend) mayUseLease(info nodeInfo, address string) bool {
	if info.getField("read_mode") != topology.ReadModeClientLease {
		return true
	}
	// All machines of a cluster on loopback addresses freeze together, so none can elect a leader meanwhile.
	if host, _, _ := net.SplitHostPort(address); topology.IsLoopback(host) && b.options.MachineName != "" {
		return isOtherName(info.getField("machine"), b.options.MachineName)
	}
	return isOtherName(info.getField("boot_id"), b.bootID)
}

func isOtherName(left, right string) bool { return left != "" && right != "" && left != right }
