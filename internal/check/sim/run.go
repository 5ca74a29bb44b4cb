// Package sim is a deterministic simulator of one shard. It runs the real replica, Raft, storage
// and state machine code on simulated clocks, links and disks, injects faults, and checks the
// promises P1-P9 in true time. A run is a function of its seed. docs/testing/simulator.md describes the
// fault model and the checks.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// Check names a property that the simulator verifies.
type Check string

// The checks.
const (
	CheckLeaseOverlap    Check = "lease-overlap"
	CheckLinearizability Check = "linearizability"
	CheckConnectionOrder Check = "connection-order"
	CheckDurability      Check = "durability"
	CheckExactlyOnce     Check = "exactly-once"
	CheckEqualState      Check = "equal-state"
	CheckSingleLeader    Check = "single-leader"
	CheckLiveness        Check = "liveness"
	// CheckProcessFailure covers panics, busy loops, and errors that no injected fault explains.
	CheckProcessFailure Check = "process-failure"
)

// IsSafety reports whether a violation of c means a wrong answer or lost data.
func (c Check) IsSafety() bool { return c != CheckLiveness && c != CheckProcessFailure }

// Violation is the first failed check of a run.
type Violation struct {
	Seed  uint64 `json:"seed"`
	Check Check  `json:"check"`
	// Time is the true time since the start of the run.
	Time   time.Duration `json:"time_ns"`
	Detail string        `json:"detail"`
}

func (v *Violation) String() string {
	return fmt.Sprintf("seed %d violates %s at %v: %s", v.Seed, v.Check, v.Time, v.Detail)
}

// Options modifies a run.
type Options struct {
	// Trace, if not nil, receives one line per fault, message, event and reply.
	Trace io.Writer
	// ExceedsClockPause freezes clocks for longer than max_clock_pause. That is outside the
	// fault model, so some seeds must then violate CheckLeaseOverlap.
	ExceedsClockPause bool
	// UsesService runs a machine service beside each node, and adds its faults.
	UsesService bool
	// UsesSequencing implies UsesService, and also sends writes to the leaders' services.
	UsesSequencing bool
	// SealsIDs makes every seed seal request IDs and send payments. Otherwise a share of the seeds seals them.
	SealsIDs bool
}

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Fingerprint is a hash of every message and its send time.
	Fingerprint   uint64
	StepCount     int
	SimulatedTime time.Duration
	// ResumeTime is the time from the end of the faults until reads resumed, in election timeouts.
	// It includes the copying of snapshots, which P5 excludes, so it can exceed 2 without a violation.
	ResumeTime float64
	Paths      map[Path]int
}

// firstMixedSeed is the seed of each range from which the even ones always have Options.UsesService, and
// the multiples of four Options.UsesSequencing. Such a run takes several times as long, so the ranges of the tests choose for themselves.
const firstMixedSeed = 5000

// Run simulates seed: initialization, faults, a majority reconnecting, and full convergence.
// Some seeds then lose their majority, start a new epoch, and repeat the last three phases.
func Run(seed uint64, options Options) Result {
	options.UsesSequencing = options.UsesSequencing || seed%FirstAdaptiveSeed >= firstMixedSeed && seed%4 == 0
	options.UsesService = options.UsesService || options.UsesSequencing || seed%FirstAdaptiveSeed >= firstMixedSeed && seed%2 == 0
	c := newCluster(seed, drawSettings(seed).drawSealCost(seed, options), options)
	c.programs, c.usesUnixExpiry = drawProgramChecker(seed), drawUnixExpiryUse(seed)
	defer c.closeNodes()
	var result Result
	result.Violation = c.catchViolation(func() {
		c.writeTrace("%+v", c.settings)
		c.drawInitialMemberVersions()
		c.initializeShard()
		faults := newFaultGenerator(c)
		faults.injectFaults()
		result.ResumeTime = c.checkReadsResume()
		c.checkConvergence()
		c.checkHoldsExpire()
		c.checkExpiriesAreReported()
		if options.UsesService {
			c.checkGrantsReopen()
		}
		if c.random.drawBool(0.1) {
			c.checkReadsUnderLag()
		}
		if c.random.drawBool(slowLeaderCheckProbability) {
			c.checkSlowLeader(drawElement(c.random, slowdowns...))
		}
		if c.settings.RetainedLogSize == largeRetainedLogSize && c.random.drawBool(leaderlessCheckProbability) {
			c.checkLeaderlessReads()
		}
		if c.random.drawBool(healthyMajorityCheckProbability) {
			c.checkHealthyMajority()
		}
		if c.random.drawBool(leaderlessCheckProbability) {
			c.checkDegradedReads()
		}
		if c.random.drawBool(rebalanceCheckProbability) {
			c.checkRebalancing()
		}
		if c.random.drawBool(majorityLossProbability) {
			faults.simulateMajorityLoss().injectFaults()
			result.ResumeTime = max(result.ResumeTime, c.checkReadsResume())
			c.checkConvergence()
		}
		if c.random.drawBool(catchUpProbability) {
			c.checkCatchUp(c.drawCatchUpCase())
		} else if c.random.drawBool(divergenceProbability) {
			c.simulateDivergence()
		} else if c.random.drawBool(abandonedEpochProbability) {
			c.simulateAbandonedEpoch()
		}
		if c.random.drawBool(identityCheckProbability) {
			c.checkIdentityFiles(drawElement(c.random, identityScenarios...))
		}
	})
	result.Fingerprint, result.StepCount, result.SimulatedTime, result.Paths = c.fingerprint, c.stepCount, c.now, c.paths
	return result
}

// reportViolation ends the run. It panics, because checks run inside callbacks of the replicas.
func (c *cluster) reportViolation(check Check, format string, arguments ...any) {
	panic(&Violation{Seed: c.seed, Check: check, Time: c.now, Detail: fmt.Sprintf(format, arguments...)})
}

// catchViolation calls run and returns the violation or the panic that ended it, or nil.
func (c *cluster) catchViolation(run func()) *Violation { return catchViolation(c.seed, &c.now, run) }

func catchViolation(seed uint64, now *time.Duration, run func()) (violation *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = &Violation{Seed: seed, Check: CheckProcessFailure, Time: *now, Detail: fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
		}
	}()
	run()
	return nil
}
