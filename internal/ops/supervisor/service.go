package supervisor

import (
	"os"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ServiceVariable, if it is 1 in the environment of a supervisor, makes each machine's gateway store and replicate the entries of
// its nodes. That saves syncs and wake-ups. It is off because the service is incomplete, and has not been through
// all chaos scenarios or a real power loss. Turn it on only to measure or test it (journal/machine-service.md).
// Unless it is 0, the gateway answers reads from the memory of its leaders.
const ServiceVariable = servicelink.Variable

// IsServiceEnabled interprets the last ServiceVariable of the NAME=VALUE pairs in environment.
func IsServiceEnabled(environment []string) (isEnabled bool) {
	for _, pair := range environment {
		if value, found := strings.CutPrefix(pair, ServiceVariable+"="); found {
			isEnabled = value == "1"
		}
	}
	return isEnabled
}

// GetServiceDirectory returns the path of the directory of a machine's service.
func (d Directory) GetServiceDirectory(machineName string) string {
	return d.joinPath("service", machineName)
}

// releaseSharedLogs follows the removal of a node.
func (d Directory) releaseSharedLogs(id raft.NodeID) {
	machines, _ := os.ReadDir(d.GetServiceDirectory("")) // It is missing if no service has run.
	for _, machine := range machines {
		sharedlog.ForgetNode(d.GetServiceDirectory(machine.Name()), id)
	}
}

// listServiceFlags returns the flags that the gateway and the nodes of a machine share.
func (d Directory) listServiceFlags(machineName string) []string {
	if os.Getenv(ServiceVariable) == "0" {
		return nil
	}
	return []string{"--service-dir", d.GetServiceDirectory(machineName)}
}
