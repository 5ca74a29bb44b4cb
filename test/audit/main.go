// Command audit checks the documented promises of leasekv from outside. It uses only the leasekv
// binary and client libraries, and shares no code with the nodes or with leasekv chaos. See docs/testing/audit.md.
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

// maxClockDrift is the documented max_clock_drift of all timing profiles.
const maxClockDrift = 0.005

// resumeTimeoutCount is the limit of P5, in election timeouts.
const resumeTimeoutCount = 2

// timing holds the documented values of a profile, and the clock freeze that the audit injects.
type timing struct{ electionTimeout, effectiveLease, clockFreeze time.Duration }

// The fast profile gets no freeze, because two commands take longer than its max_clock_pause.
var profiles = map[string]timing{
	"default": {10 * time.Second, 2940 * time.Millisecond, 6 * time.Second},
	"medium":  {4 * time.Second, 976 * time.Millisecond, 2 * time.Second},
	"fast":    {time.Second, 900 * time.Millisecond, 0},
}

// scaleTimeout returns factor election timeouts.
func (t timing) scaleTimeout(factor float64) time.Duration {
	return time.Duration(factor * float64(t.electionTimeout))
}

// getDriftedLease returns the effective lease of a leader with the slowest permitted clock, in real time.
func (t timing) getDriftedLease() time.Duration {
	return time.Duration(float64(t.effectiveLease) / (1 - maxClockDrift))
}

const (
	leaseReadMode, clientLeaseReadMode, quorumReadMode = "lease", "client-lease", "quorum"
	shardSuite, machineSuite                           = "shards", "machines"
)

type options struct {
	binary, tempDirectory, profile, readMode, scenario, defect string
	suite, oldBinary, configPath, faultLogPath                 string
	oldMachine, newMachine, listenHost                         string
	shardCount, basePort, readRate, writeRate                  int
	duration                                                   time.Duration
	seed                                                       uint64
}

var defaultOptions = options{
	profile: "fast", readMode: leaseReadMode, oldMachine: "m2", newMachine: "m6=127.0.0.1",
	shardCount: 4, readRate: 25000, writeRate: 1600, duration: 20 * time.Second, seed: 1,
}

func (o options) isExternal() bool { return o.configPath != "" }

func (o options) validate() error {
	if o.readMode != leaseReadMode && o.readMode != clientLeaseReadMode && o.readMode != quorumReadMode {
		return fmt.Errorf("-read-mode %q must be lease, client-lease or quorum", o.readMode)
	}
	if o.isExternal() != (o.faultLogPath != "") || o.isExternal() && o.scenario+o.defect+o.suite+o.oldBinary != "" {
		return errors.New("-config and -fault-log require each other, and exclude -suite, -scenario, -defect and -old-binary")
	}
	if _, isKnown := profiles[o.profile]; !isKnown {
		return fmt.Errorf("-profile %q must be default, medium or fast", o.profile)
	}
	if o.shardCount < 2 || o.shardCount > 256 {
		return fmt.Errorf("-shards %d must be from 2 to 256", o.shardCount)
	}
	if o.readRate < 1 || o.writeRate < 1 {
		return fmt.Errorf("-read-rate %d and -write-rate %d must be positive", o.readRate, o.writeRate)
	}
	if o.suite != "" && o.suite != shardSuite && o.suite != machineSuite {
		return fmt.Errorf("-suite %q must be shards or machines", o.suite)
	}
	for name := range strings.SplitSeq(o.scenario, ",") {
		if o.scenario = name; len(o.listSuites()) == 0 {
			return fmt.Errorf("-scenario %q is not listed in docs/testing/audit.md, or not in -suite %q", name, o.suite)
		}
	}
	return nil
}

// listSuites returns the value of suite for each run. An external cluster has no suite.
func (o options) listSuites() []string {
	if o.isExternal() {
		return []string{""}
	}
	suites := map[string][]scenario{shardSuite: scenarios, machineSuite: machineScenarios}
	return slices.DeleteFunc([]string{shardSuite, machineSuite}, func(suite string) bool {
		return o.suite != "" && o.suite != suite || len(selectScenarios(suites[suite], o.scenario)) == 0
	})
}

func (o options) listOptionalPromises() []promise {
	switch {
	case o.scenario != "":
		return allPromises
	case o.isExternal():
		return []promise{promiseLeadership, promiseMistakes, promiseUpgrade}
	case o.suite == shardSuite:
		return []promise{promiseAvailability, promiseLeadership, promiseMistakes, promiseUpgrade}
	case o.oldBinary == "":
		return []promise{promiseBackup, promiseAccess, promiseUpgrade}
	}
	return []promise{promiseBackup, promiseAccess}
}

func main() {
	o := defaultOptions
	flag.StringVar(&o.binary, "binary", "", "leasekv binary (default: built from this module)")
	flag.StringVar(&o.tempDirectory, "temp-dir", "", "parent of the run's directory (default $TMPDIR)")
	flag.StringVar(&o.profile, "profile", o.profile, "timing profile: default, medium or fast")
	flag.StringVar(&o.scenario, "scenario", "", "run only these comma-separated scenarios, and no cluster operation")
	flag.StringVar(&o.suite, "suite", "", "run only this suite: shards or machines")
	flag.StringVar(&o.oldBinary, "old-binary", "", "begin the suite machines with a rolling upgrade from this leasekv binary")
	flag.StringVar(&o.defect, "defect", "", "build with the tag defects, and plant this defect")
	flag.IntVar(&o.shardCount, "shards", o.shardCount, "number of shards, each with 5 nodes")
	flag.IntVar(&o.readRate, "read-rate", o.readRate, "reads per second")
	flag.IntVar(&o.writeRate, "write-rate", o.writeRate, "debits per second")
	flag.DurationVar(&o.duration, "duration", o.duration, "minimum duration of the shard scenarios; with -config, of the load")
	flag.Uint64Var(&o.seed, "seed", o.seed, "seed of the load and of the choice of nodes")
	flag.StringVar(&o.readMode, "read-mode", o.readMode, "read mode of the cluster: lease, client-lease or quorum")
	flag.IntVar(&o.basePort, "base-port", 0, "lowest port of the clusters that the audit starts (default: a free range)")
	flag.StringVar(&o.configPath, "config", "", "audit the running, empty cluster of this cluster file, and inject no fault")
	flag.StringVar(&o.faultLogPath, "fault-log", "", "with -config: file that lists the periods of the faults; read after the load")
	flag.StringVar(&o.oldMachine, "move-from", o.oldMachine, "machine to replace")
	flag.StringVar(&o.newMachine, "move-to", o.newMachine, "NAME=HOST of its replacement")
	flag.StringVar(&o.listenHost, "listen-host", "", "address that the replacement binds (default: its HOST)")
	flag.Parse()

	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if err := o.validate(); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	hasPassed := true
	for _, o.suite = range o.listSuites() {
		result, err := runAudit(ctx, o, log.Printf)
		fmt.Print(result)
		if err != nil {
			fmt.Println("INCONCLUSIVE:", err)
		}
		hasPassed = hasPassed && err == nil && result.hasPassed()
	}
	stop()
	if !hasPassed {
		log.Fatal("the audit failed")
	}
	log.Print("the audit passed")
}
