package supervisor

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
)

// childFailure is the last end of a child that nobody requested.
type childFailure struct {
	cause string
	time  time.Time
}

func (s *supervisor) describeFailure(childName string) adminapi.ProcessStatus {
	value, found := s.failures.Load(childName)
	if !found {
		return adminapi.ProcessStatus{}
	}
	failure := value.(childFailure)
	return adminapi.ProcessStatus{FailureCause: failure.cause, FailureAge: time.Since(failure.time)}
}

func (s *supervisor) getMachineStatus(machineName string) adminapi.MachineStatus {
	cluster := s.cluster.Load()
	kinds := service.SelectKinds(cluster, machineName)
	processes := make([]adminapi.ProcessStatus, len(kinds))
	var group sync.WaitGroup
	for index, kind := range kinds {
		group.Go(func() { processes[index] = s.getServiceStatus(service.Instance{Machine: machineName, Kind: kind}) })
	}
	group.Wait()
	for _, node := range cluster.GetMachineNodes(machineName) {
		if process := s.describeFailure(formatNodeName(node.ID)); process.FailureCause != "" {
			process.Node = node.ID
			processes = append(processes, process)
		}
	}
	return adminapi.MachineStatus{ClusterID: cluster.ID, Name: machineName, Disk: adminapi.ReadDiskSpace(string(s.Directory)), Processes: processes}
}

func (s *supervisor) getServiceStatus(instance service.Instance) adminapi.ProcessStatus {
	process := s.describeFailure(instance.String())
	process.Service, process.State = string(instance.Kind), adminapi.ProcessRunning
	machine := service.Machine{Name: instance.Machine, RunID: s.runID}
	if err := machine.CheckLiveness(instance.Kind); errors.Is(err, syscall.ECONNREFUSED) {
		process.State = adminapi.ProcessExited
	} else if err != nil {
		process.State = adminapi.ProcessStalled
	}
	return process
}
