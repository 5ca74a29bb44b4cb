// Package service names the processes that the nodes of one machine share. A service holds no consensus
// state, and the nodes work without it, so its death costs only time.
package service

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Kind names a service.
type Kind string

const (
	// Log writes the log that the nodes share.
	Log Kind = "log"
	// Endpoint serves the clients of all nodes on the machine's endpoint_port.
	Endpoint Kind = "endpoint"
)

// Kinds lists every service.
var Kinds = []Kind{Log, Endpoint}

// SelectKinds returns the services that a machine of cluster runs.
func SelectKinds(cluster *topology.Cluster, machineName string) []Kind {
	return slices.DeleteFunc(slices.Clone(Kinds), func(kind Kind) bool { return kind == Endpoint && !cluster.HasEndpoint(machineName) })
}

// Instance is one service of one machine.
type Instance struct {
	Machine string
	Kind    Kind
}

// String returns a name that is valid in a path.
func (i Instance) String() string { return string(i.Kind) + "-" + i.Machine }

// FormatProcessSocket returns the abstract address at which the instance listens with faults enabled, so that
// SO_PEERCRED reveals its process even while that is paused.
func (i Instance) FormatProcessSocket(cluster *topology.Cluster) string {
	monitorPort, _ := cluster.FindMonitorPort(i.Machine)
	return formatAbstractAddress(cluster.ID, monitorPort, i)
}

func formatAbstractAddress(values ...any) string {
	return fmt.Sprintf("@leasekv-service-%x", sha256.Sum256(fmt.Appendln(nil, values...)))
}

// Options configure the process of a service.
type Options struct {
	// Cluster is ClusterFile merged with MembersFile at the start. The supervisor keeps MembersFile current.
	Cluster                  *topology.Cluster
	ClusterFile, MembersFile string
	Machine                  Machine
	EnableFaults             bool
	Logger                   *slog.Logger
	// Liveness takes each event loop that works for the nodes.
	Liveness *Liveness
}

// Machine tells a node or a service where the services of its machine are. A supervisor passes it in the
// environment, which, unlike a flag, is ignored by an earlier binary that it starts after a downgrade.
type Machine struct {
	Name string
	// Directory is the absolute path of the supervisor's data directory.
	Directory string
	// RunID is random, and new for each start of the supervisor.
	RunID string
}

const (
	nameVariable      = "LEASEKV_SUPERVISOR_MACHINE"
	directoryVariable = "LEASEKV_SUPERVISOR_DIR"
	runIDVariable     = "LEASEKV_SUPERVISOR_RUN_ID"
)

// GetInheritedMachine reports false in a process without a supervisor.
func GetInheritedMachine() (Machine, bool) {
	machine := Machine{Name: os.Getenv(nameVariable), Directory: os.Getenv(directoryVariable), RunID: os.Getenv(runIDVariable)}
	return machine, machine.RunID != ""
}

// FormatEnvironment returns the variables for GetInheritedMachine.
func (m Machine) FormatEnvironment() []string {
	return []string{nameVariable + "=" + m.Name, directoryVariable + "=" + m.Directory, runIDVariable + "=" + m.RunID}
}

// GetDirectory returns the path for the files of a service, which creates it.
func (m Machine) GetDirectory(kind Kind) string {
	return filepath.Join(m.Directory, "service-"+Instance{m.Name, kind}.String())
}

// FormatSocket returns the abstract address at which a service accepts its nodes.
func (m Machine) FormatSocket(kind Kind) string { return formatAbstractAddress(m.RunID, m.Name, kind) }
