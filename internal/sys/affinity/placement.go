package affinity

import "golang.org/x/sys/unix"

// The measurements behind these rules are in journal/cpu-placement.md.

// minPlacementCPUCount is the number of CPUs below which a division costs more than it gains.
const minPlacementCPUCount = 12

// NeedsPlacement reports whether nodeCount nodes that share cpus gain from dividing them.
func NeedsPlacement(cpus unix.CPUSet, nodeCount int) bool {
	return cpus.Count() >= minPlacementCPUCount && nodeCount > cpus.Count()
}

// SplitByRole gives five eighths of cpus, rounded, to leaders and the rest to followers, so that a read never
// waits for a CPU behind a follower's sync, snapshot or catch-up.
func SplitByRole(cpus unix.CPUSet) (leaderCPUs, followerCPUs unix.CPUSet) {
	if cpus.Count() == 1 {
		return cpus, cpus
	}
	return SplitCPUs(cpus, (cpus.Count()*5+4)/8)
}

// ReserveClientCPUs confines this process, which is about to start nodeCount nodes, to the upper
// three quarters of the host's CPUs. Otherwise the kernel wakes a leader on the CPU of the local
// client that wrote to it, and delays that client. A process that is already confined keeps its CPUs.
func ReserveClientCPUs(nodeCount int) (isReserved bool, err error) {
	allowed, err := GetAllowed()
	if err != nil {
		return false, err
	}
	_, nodeCPUs := SplitCPUs(allowed, allowed.Count()/4)
	if !NeedsPlacement(nodeCPUs, nodeCount) {
		return false, nil
	}
	online, err := GetOnline()
	if err != nil || online != allowed {
		return false, err
	}
	return true, ConfineProcess(&nodeCPUs)
}
