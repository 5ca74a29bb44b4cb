// Command audit checks the documented promises of leasekv from outside. It uses only the leasekv
// binary, go-redis and the Go client, and its checks share no code with the product or with leasekv chaos.
// See docs/testing/audit.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

// minKeysPerShard fill more than the lowest memory limit, 1 MiB.
const minKeysPerShard = 6000

// maxAdaptiveTimeout is the election timeout of the fast profile after a restart.
const maxAdaptiveTimeout = 10 * time.Second

// maxClockDrift is the documented max_clock_drift of both timing profiles.
const maxClockDrift = 0.005

// timing holds the documented values of a profile, and the clock freeze that the audit injects.
type timing struct{ electionTimeout, effectiveLease, clockFreeze time.Duration }

// The fixed-1s profile gets no freeze, because two commands take longer than its max_clock_pause.
var profiles = map[string]timing{
	"default":  {10 * time.Second, 2940 * time.Millisecond, 2 * time.Second},
	"fixed-1s": {time.Second, 900 * time.Millisecond, 0},
	// With fast, stock clients get no lease reads, so it suits only machinesPart.
	"fast": {electionTimeout: time.Second},
}

// scaleTimeout returns factor election timeouts.
func (t timing) scaleTimeout(factor float64) time.Duration {
	return time.Duration(factor * float64(t.electionTimeout))
}

// getDriftedLease returns the effective lease of a leader with the slowest permitted clock, in real time.
func (t timing) getDriftedLease() time.Duration {
	return time.Duration(float64(t.effectiveLease) / (1 - maxClockDrift))
}

const shardsPart, machinesPart = "shards", "machines"

const leaseReadMode, quorumReadMode = "lease", "quorum"

type options struct {
	binary, tempDirectory, profile, readMode, scenario, defect string
	part, releasedBinary                                       string
	keysPerShard                                               int
	configPath, faultLogPath                                   string
	oldMachine, newMachine, listenHost                         string
	shardCount, basePort, readRate, writeRate                  int
	duration                                                   time.Duration
	seed                                                       uint64
	// resumeTimeoutCount is the limit of P5, in election timeouts.
	resumeTimeoutCount float64
}

var defaultOptions = options{
	profile: "fixed-1s", readMode: leaseReadMode, oldMachine: "m2", newMachine: "m6=127.0.0.1",
	shardCount: 4, readRate: 25000, writeRate: 1600, duration: 20 * time.Second, seed: 1, resumeTimeoutCount: 2, keysPerShard: minKeysPerShard,
}

func (o options) isExternal() bool { return o.configPath != "" }

func (o options) validate() error {
	if o.readMode != leaseReadMode && o.readMode != quorumReadMode {
		return fmt.Errorf("-read-mode %q must be lease or quorum", o.readMode)
	}
	if o.isExternal() != (o.faultLogPath != "") || o.isExternal() && o.scenario+o.defect != "" {
		return errors.New("-config and -fault-log require each other, and exclude -scenario and -defect")
	}
	if _, isKnown := profiles[o.profile]; !isKnown {
		return fmt.Errorf("-profile %q must be default, fixed-1s or fast", o.profile)
	}
	if o.profile == "fast" && (o.part != machinesPart || o.releasedBinary != "") {
		return errors.New("-profile fast requires -part machines, and excludes -released-binary")
	}
	if o.shardCount < 1 || o.shardCount > 256 {
		return fmt.Errorf("-shards %d must be from 1 to 256", o.shardCount)
	}
	if o.readRate < 1 || o.writeRate < 1 {
		return fmt.Errorf("-read-rate %d and -write-rate %d must be positive", o.readRate, o.writeRate)
	}
	if o.part != "" && o.part != shardsPart && o.part != machinesPart {
		return fmt.Errorf("-part %q must be shards or machines", o.part)
	}
	if o.keysPerShard < minKeysPerShard {
		return fmt.Errorf("-keys %d must be at least %d", o.keysPerShard, minKeysPerShard)
	}
	for name := range strings.SplitSeq(o.scenario, ",") {
		if len(selectScenarios(slices.Concat(scenarios, events), name)) == 0 {
			return fmt.Errorf("-scenario %q is not listed in docs/testing/audit.md", name)
		}
	}
	if len(o.listParts()) == 0 {
		return fmt.Errorf("-part %s has no -scenario %q, or does not apply to -config", o.part, o.scenario)
	}
	return nil
}

// listParts returns the parts that have a selected scenario. An external cluster has only shardsPart.
func (o options) listParts() (parts []string) {
	if o.part != machinesPart && len(selectScenarios(scenarios, o.scenario)) > 0 {
		parts = append(parts, shardsPart)
	}
	if o.part != shardsPart && len(selectScenarios(events, o.scenario)) > 0 && !o.isExternal() {
		parts = append(parts, machinesPart)
	}
	return parts
}

func main() {
	o := defaultOptions
	flag.StringVar(&o.binary, "binary", "", "leasekv binary (default: built from this module)")
	flag.StringVar(&o.tempDirectory, "temp-dir", "", "parent of the run's directory (default $TMPDIR)")
	flag.StringVar(&o.profile, "profile", o.profile, "timing profile: default, fixed-1s or fast")
	flag.StringVar(&o.scenario, "scenario", "", "run only these scenarios and events, separated by commas, and no cluster operation")
	flag.StringVar(&o.part, "part", "", "run only this part: shards or machines")
	flag.StringVar(&o.releasedBinary, "released-binary", "", "binary of 0.3.0: the part machines begins with a rolling upgrade from it")
	flag.IntVar(&o.keysPerShard, "keys", o.keysPerShard, "constant keys of each shard in the part machines")
	flag.StringVar(&o.defect, "defect", "", "build with the tag defects, and plant this defect")
	flag.IntVar(&o.shardCount, "shards", o.shardCount, "number of shards, each with 5 nodes")
	flag.IntVar(&o.readRate, "read-rate", o.readRate, "reads per second")
	flag.IntVar(&o.writeRate, "write-rate", o.writeRate, "debits per second")
	flag.DurationVar(&o.duration, "duration", o.duration, "minimum duration of the faults of each part; with -config, of the load")
	flag.Uint64Var(&o.seed, "seed", o.seed, "seed of the load and of the choice of nodes")
	flag.StringVar(&o.readMode, "read-mode", o.readMode, "read mode of the cluster: lease or quorum")
	flag.IntVar(&o.basePort, "base-port", 0, "lowest port of the clusters that the audit starts (default: a free range)")
	flag.StringVar(&o.configPath, "config", "", "audit the running, empty cluster of this cluster file, and inject no fault")
	flag.StringVar(&o.faultLogPath, "fault-log", "", "with -config: file that lists the periods of the faults; read after the load")
	flag.StringVar(&o.oldMachine, "move-from", o.oldMachine, "machine to replace")
	flag.StringVar(&o.newMachine, "move-to", o.newMachine, "NAME=HOST of its replacement")
	flag.StringVar(&o.listenHost, "listen-host", "", "address that the replacement binds (default: its HOST)")
	flag.Parse()

	log.SetFlags(log.Ltime | log.Lmicroseconds)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	result, err := runAudit(ctx, o, log.Printf)
	stop()
	fmt.Print(result)
	if err != nil {
		fmt.Println("INCONCLUSIVE:", err)
	}
	if err != nil || !result.hasPassed() {
		os.Exit(1)
	}
}
