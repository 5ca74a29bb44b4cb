// Command audit checks the documented promises of leasekv from outside. It uses only the leasekv
// binary and go-redis, and shares no code with the product or with leasekv chaos. See docs/audit.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// maxClockDrift is the documented max_clock_drift of both timing profiles.
const maxClockDrift = 0.005

// timing holds the documented values of a profile, and the clock freeze that the audit injects.
type timing struct{ electionTimeout, effectiveLease, clockFreeze time.Duration }

// The fast profile gets no freeze, because two commands take longer than its max_clock_pause.
var profiles = map[string]timing{
	"default": {10 * time.Second, 6920 * time.Millisecond, 2 * time.Second},
	"fast":    {time.Second, 900 * time.Millisecond, 0},
}

// scaleTimeout returns factor election timeouts.
func (t timing) scaleTimeout(factor float64) time.Duration {
	return time.Duration(factor * float64(t.electionTimeout))
}

type options struct {
	binary, tempDirectory, profile, scenario, defect string
	shardCount, readRate, writeRate                  int
	duration                                         time.Duration
	seed                                             uint64
	// resumeTimeoutCount is the limit of P5, in election timeouts.
	resumeTimeoutCount float64
}

func (o options) validate() error {
	if _, isKnown := profiles[o.profile]; !isKnown {
		return fmt.Errorf("-profile %q must be default or fast", o.profile)
	}
	if o.shardCount < 1 || o.shardCount > 256 {
		return fmt.Errorf("-shards %d must be from 1 to 256", o.shardCount)
	}
	if o.readRate < 1 || o.writeRate < 1 {
		return fmt.Errorf("-read-rate %d and -write-rate %d must be positive", o.readRate, o.writeRate)
	}
	if len(selectScenarios(o.scenario)) == 0 {
		return fmt.Errorf("-scenario %q is not listed in docs/audit.md", o.scenario)
	}
	return nil
}

func main() {
	o := options{resumeTimeoutCount: 2}
	flag.StringVar(&o.binary, "binary", "", "leasekv binary (default: built from this module)")
	flag.StringVar(&o.tempDirectory, "temp-dir", "", "parent of the run's directory (default $TMPDIR)")
	flag.StringVar(&o.profile, "profile", "fast", "timing profile: default or fast")
	flag.StringVar(&o.scenario, "scenario", "", "run only this shard scenario, and no cluster operation")
	flag.StringVar(&o.defect, "defect", "", "build with the tag defects, and plant this defect")
	flag.IntVar(&o.shardCount, "shards", 4, "number of shards, each with 5 nodes")
	flag.IntVar(&o.readRate, "read-rate", 25000, "reads per second")
	flag.IntVar(&o.writeRate, "write-rate", 1600, "debits per second")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "minimum duration of the shard scenarios")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the load and of the choice of nodes")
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
