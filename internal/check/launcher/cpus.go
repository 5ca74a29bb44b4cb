package launcher

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// cpuPartition divides the CPUs of this process between itself and a supervisor.
type cpuPartition struct {
	allowedCPUs, supervisorCPUs unix.CPUSet
}

func newCPUPartition(clientCPUCount int) (*cpuPartition, error) {
	allowedCPUs, err := affinity.GetAllowed()
	_, supervisorCPUs := affinity.SplitCPUs(allowedCPUs, clientCPUCount)
	return &cpuPartition{allowedCPUs, supervisorCPUs}, err
}

// enterSupervisorCPUs precedes the start of the supervisor, which inherits the affinity.
func (p *cpuPartition) enterSupervisorCPUs() error { return affinity.ConfineProcess(&p.supervisorCPUs) }

// leaveSupervisorCPUs moves this process to the CPUs that the supervisor does not use, if any.
func (p *cpuPartition) leaveSupervisorCPUs(supervisorProcessID int) error {
	var nodeCPUs unix.CPUSet
	if err := unix.SchedGetaffinity(supervisorProcessID, &nodeCPUs); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	clientCPUs := p.allowedCPUs
	for index := range clientCPUs {
		clientCPUs[index] &^= nodeCPUs[index]
	}
	if clientCPUs.Count() == 0 {
		return nil
	}
	return affinity.ConfineProcess(&clientCPUs)
}

func (p *cpuPartition) restoreAffinity() error { return affinity.ConfineProcess(&p.allowedCPUs) }
