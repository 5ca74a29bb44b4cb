package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// soakIntervalsPerServiceFault keeps most intervals free of faults of services. All shards use the
// services, so more frequent faults would determine the median p99 of the shards without faults.
const soakIntervalsPerServiceFault = 5

// listLastingServices returns the services that a soak never kills, so that their leaks show: those of every second machine.
func (s *session) listLastingServices() []service.Instance {
	return slices.DeleteFunc(s.local.Faults.FindServices(s.cluster.Nodes), func(instance service.Instance) bool {
		return slices.Index(s.cluster.GetMachineNames(), instance.Machine)%2 == 1
	})
}

// disturbServices pauses or kills all services in random order, with overlapping faults.
func disturbServices(s *script) {
	instances := s.local.Faults.FindServices(s.cluster.Nodes)
	for _, index := range s.random.Perm(len(instances)) {
		instance, kind := instances[index], s.drawProcessFault()
		if slices.Contains(s.listLastingServices(), instance) {
			kind = pauseProcess()
		}
		// The fault names no node, because it excuses no failure of one.
		fault := s.beginFault(faultKind{description: fmt.Sprintf("service %s %s", instance, kind.description)})
		fault.end = func(context.Context) error { return s.local.Faults.HealService(instance) }
		s.retryStep(fault.record.Description, func(ctx context.Context) error { return kind.beginOnService(s.local.Faults, ctx, instance) })
		s.sleepTimeouts(s.random.Float64() / float64(len(instances)))
		if len(s.active) > 0 && s.random.IntN(2) == 0 {
			s.endFault(pickRandom(s.random, s.active))
		}
	}
}

// measureService returns the zero value if the service does not run.
func (s *session) measureService(instance service.Instance) (usage history.ResourceUsage) {
	if processID, err := adminclient.FindSocketOwner(instance.FormatProcessSocket(s.cluster)); err == nil {
		usage = measureProcess(processID)
	}
	if usage.ProcessID != 0 {
		usage.DiskSize = measureDirectory(service.Machine{Name: instance.Machine, Directory: string(s.local.Directory)}.GetDirectory(instance.Kind))
	}
	return usage
}
