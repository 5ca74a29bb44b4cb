package simbuild

import (
	"fmt"
	"path/filepath"
	"strings"
)

// defectVariable selects one of plantedDefects.
const defectVariable = "LEASEKV_SIMULATED_DEFECT"

// plantedDefects holds patches in which PLANTED is true if the run has selected that name. A name without a
// comment is that of a record in journal/bugs, whose bug the patch brings back. Unlike the switches of package defect,
// they need no code in the product, and can weaken the layers below internal/shard.
var plantedDefects = map[string]patch{
	"hedged-read-of-moved-slot-never-ends":  {"internal/protocol/routing/pipeline.go", `request\.hedgeID = 0`, "if !PLANTED { $0 }"},
	"gateway-scan-never-ends":               {"internal/protocol/routing/pipeline.go", `\tc\.verifyLeader\(\)`, "if !PLANTED { $0 }"},
	"feed-reorders-moved-key":               {"internal/protocol/changereader/reader.go", `r\.isReleased\(shard\)`, "(PLANTED || $0)"},
	"user-command-skips-gateways":           {"internal/ops/adminclient/users.go", `func \(c \*Client\) checkGatewayUsers\(.*\{`, "$0 if PLANTED { return nil };"},
	"supervisor-restarts-removed-node":      {"internal/ops/supervisor/child.go", `; !isMember`, "$0 && !PLANTED"},
	"new-directory-counted-without-sync":    {"internal/sys/vfs/os.go", `func createDirectory\(.*\{`, "$0 if PLANTED { return os.MkdirAll(path, 0o700) };"},
	"starting-shard-blocks-member-move":     {"internal/ops/member/starting_shards.go", `plan != nil`, "!PLANTED && $0"},
	"one-low-machine-stops-debits":          {"internal/shard/raft/memory_shortage.go", `\} else if (!l\.isMajority\()`, "} else if PLANTED || $1"},
	"healing-waits-for-cut-off-learner":     {"internal/ops/healer/observation.go", `case (member\.IsLearner)`, "case !PLANTED && $1"},
	"group-change-waits-for-failed-learner": {"internal/ops/member/executor.go", `!hasEqualTargets\(`, "!PLANTED && $0"},
	// Each of these removes one rule of self-healing.
	"healing-across-partition":       {"internal/ops/healer/decision.go", `2\*respondingCount <= totalCount`, "!PLANTED && $0"},
	"healing-of-whole-zone":          {"internal/ops/healer/decision.go", `!isZoneLive\[node\.Zone\]`, "!PLANTED && $0"},
	"healing-of-drained-machine":     {"internal/ops/healer/decision.go", `case (isDrained\[node\.Machine\])`, "case !PLANTED && $1"},
	"healing-of-reboots":             {"internal/ops/healer/timers.go", `timer\.healthyDuration < minStableDuration`, "(PLANTED || $0)"},
	"healing-across-cut-link":        {"internal/ops/healer/observation.go", `status == nil && isHeardByPeer`, "!PLANTED && $0"},
	"healing-without-room":           {"internal/ops/member/capacity.go", `if (c == nil) \{`, "if PLANTED || $1 {"},
	"healing-waits-for-dead-learner": {"internal/ops/member/repair.go", `&& !mayAddNode`, "$0 && !PLANTED"},
	// This one selects a constant of defect.Cut.
	"cut-omits-replay": {"internal/ops/backup/*.go", `defect\.Cut == defect\.CutOmitsReplay`, "(PLANTED || $0)"},
}

func formatDefectVariable(name string) string {
	if _, found := plantedDefects[name]; found {
		return defectVariable + "=" + name
	}
	return "LEASEKV_DEFECT=" + name
}

// plantDefects skips a patch that no longer matches, so that only the test of that defect fails.
func (o overlay) plantDefects(moduleRoot string) {
	for name, p := range plantedDefects {
		p.replacement = strings.ReplaceAll(p.replacement, "PLANTED", fmt.Sprintf("(simulatedDefect == %q)", name))
		if o.applyPatches(moduleRoot, []patch{p}) == nil {
			directory := filepath.Join(moduleRoot, filepath.Dir(p.glob))
			o[filepath.Join(directory, "simulated_defect.go")] = fmt.Appendf(nil, "package %s\n\nimport \"os\"\n\nvar simulatedDefect = os.Getenv(%q)\n", filepath.Base(directory), defectVariable)
		}
	}
}
