package clustersim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// settings are what a seed chooses before the run.
type settings struct {
	MachineCount, ShardCount, ReplicaCount int
	// ZoneCount is 0 for a cluster without zones.
	ZoneCount         int
	Profile, ReadMode string
	// CPUCount 8 gives each gateway two event loops.
	CPUCount                 int
	LinkLatency, DiskLatency time.Duration
	UsesTLS                  bool
	// HasPreviousRelease starts some machines with the feature version of the previous release.
	HasPreviousRelease bool
	// HasBulkWrites makes the logs exceed what leaders keep in memory, and HasReadBursts exceeds the gateways' admission.
	HasBulkWrites, HasReadBursts                   bool
	HasApplicationGateway, HasScripts, HasArchiver bool
	// HasSpareMachine adds a machine that the cluster file lacks.
	HasSpareMachine bool
	// LosesMachines adds faults that outlast replace_after, and machines that join. It needs HasShortReplaceAfter.
	LosesMachines, HasShortReplaceAfter bool
	// These add a phase after the convergence.
	EndsWithLastingFault, EndsWithRecover, EndsWithRestore bool
	// FaultDuration is the length of the phase with faults, and FaultInterval the mean time between two of them.
	FaultDuration, FaultInterval time.Duration
	// RequestInterval is the mean time between the requests of one client.
	RequestInterval time.Duration
}

// drawSettings includes what the actions of focus need.
func drawSettings(random generator, focus []string) settings {
	s := settings{
		MachineCount: drawElement(random, 3, 3, 4, 4, 5), ShardCount: drawElement(random, 2, 2, 3), ReplicaCount: 3,
		Profile: drawElement(random, "fast", "fast", "fast", "default"), CPUCount: drawElement(random, 4, 4, 8),
		LinkLatency: random.drawLogUniform(20*time.Microsecond, 3*time.Millisecond), DiskLatency: random.drawLogUniform(50*time.Microsecond, 3*time.Millisecond),
		UsesTLS: random.drawBool(0.15), HasPreviousRelease: random.drawBool(0.15),
		FaultDuration: 6 * time.Second, FaultInterval: random.drawLogUniform(300*time.Millisecond, 2*time.Second),
		RequestInterval: random.drawLogUniform(20*time.Millisecond, 60*time.Millisecond),
	}
	s.HasBulkWrites, s.HasReadBursts, s.HasScripts, s.HasArchiver = random.drawBool(0.15), random.drawBool(0.1), random.drawBool(0.2), random.drawBool(0.15)
	s.HasApplicationGateway, s.EndsWithLastingFault, s.EndsWithRestore = !s.UsesTLS && random.drawBool(0.3), random.drawBool(0.3), random.drawBool(0.1)
	s.HasSpareMachine, s.EndsWithRecover = s.MachineCount == 3 && random.drawBool(0.5), random.drawBool(0.15)
	if len(focus) > 0 {
		s = settings{
			MachineCount: 4, ShardCount: 2, ReplicaCount: 3, Profile: "fast", CPUCount: s.CPUCount, LinkLatency: s.LinkLatency, DiskLatency: s.DiskLatency,
			FaultDuration: s.FaultDuration, FaultInterval: s.FaultInterval, RequestInterval: s.RequestInterval,
			UsesTLS: slices.Contains(focus, "user"), HasPreviousRelease: slices.Contains(focus, "upgrade"), HasArchiver: slices.Contains(focus, "stop-archiver"),
			HasBulkWrites: slices.Contains(focus, "bulk-writes"), EndsWithRecover: slices.Contains(focus, "recover"),
			HasApplicationGateway: slices.Contains(focus, "replace-gateway"), EndsWithRestore: slices.Contains(focus, "backup"), EndsWithLastingFault: slices.Contains(focus, "cut-one-link"),
		}
	}
	if s.MachineCount == 5 {
		s.ReplicaCount = 5
	}
	if random.drawBool(0.1) {
		s.ReadMode = "quorum"
	}
	if slices.Contains(focus, "lose-machine") {
		s.addMachineLosses(random)
	}
	if adjustSettings := findScenario(focus).adjustSettings; adjustSettings != nil {
		adjustSettings(&s)
	}
	if s.Profile == "default" {
		// An election takes ten times as long.
		s.FaultDuration, s.FaultInterval, s.RequestInterval = 3*s.FaultDuration, 3*s.FaultInterval, 3*s.RequestInterval
	}
	return s
}

// addMachineLosses makes a run ten times as expensive, so no seed chooses it.
func (s *settings) addMachineLosses(random generator) {
	s.LosesMachines, s.HasShortReplaceAfter, s.UsesTLS = true, true, s.UsesTLS || random.drawBool(0.1)
	s.MachineCount, s.ReplicaCount = drawElement(random, 3, 4, 5, 6), 3
	if s.MachineCount >= 5 && random.drawBool(0.7) {
		s.ReplicaCount = 5
	}
	if s.MachineCount == 6 {
		s.ZoneCount = 3
	}
	s.FaultDuration, s.FaultInterval, s.RequestInterval = 4*replaceAfter, 5*s.FaultInterval, 20*s.RequestInterval
}

// generator is shared by all processes of the test, which never run at the same time.
type generator struct{ *rand.Rand }

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawLogUniform returns a duration between low and high, with each order of magnitude equally likely.
func (g generator) drawLogUniform(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), g.Float64()))
}

// drawInterval returns the time to the next event of a Poisson process.
func (g generator) drawInterval(mean time.Duration) time.Duration {
	return time.Duration(g.ExpFloat64() * float64(mean))
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }
