package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

var isTracing = flag.Bool("trace-scripts", false, "print every message of the scripts")

// expectedLeases maps max_clock_pause to the effective lease under the other defaults. The
// values are literals, so that the scripts also check raft.Timing.ComputeEffectiveLease.
var expectedLeases = map[time.Duration]time.Duration{0: 9 * time.Second, 3 * time.Second: 6915497 * time.Microsecond, 7 * time.Second: 2935497 * time.Microsecond}

// TestFailureCases runs each script with the default max_clock_pause, 3s and 0, against the same
// expected output. Every check of the simulator is active. docs/testing/simulator.md describes the syntax.
func TestFailureCases(t *testing.T) {
	for _, maxClockPause := range []time.Duration{7 * time.Second, 3 * time.Second, 0} {
		t.Run(fmt.Sprintf("max_clock_pause=%v", maxClockPause), func(t *testing.T) {
			datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
				if strings.HasPrefix(filepath.Base(path), "shared_log_") {
					t.Skip("it needs machine services")
				}
				s := &script{t: t, maxClockPause: maxClockPause}
				datadriven.RunTest(t, path, s.runDirective)
			})
		})
	}
}

func TestFailureCasesWithService(t *testing.T) {
	t.Parallel()
	for _, usesSequencing := range []bool{false, true} {
		t.Run(fmt.Sprint("sequencing=", usesSequencing), func(t *testing.T) {
			t.Parallel()
			runScriptsWithService(t, Options{UsesService: true, UsesSequencing: usesSequencing})
		})
	}
}

func runScriptsWithService(t *testing.T, options Options) {
	// These terms are random, and services draw other random numbers before them.
	unverifiedTerm := regexp.MustCompile(`term[ =]\d{4,}`)
	followerValue := regexp.MustCompile(`(follower term=\d+) x=\d*`)
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		maskOutput := func(text string) string {
			// This script checks roles and terms. Its followers restart with an earlier commit index under a grant.
			if filepath.Base(path) == "06_different_timeouts.txt" {
				text = followerValue.ReplaceAllString(text, "$1")
			}
			return unverifiedTerm.ReplaceAllString(text, "unverified term")
		}
		s := &script{t: t, maxClockPause: raft.NewDefaultTiming().MaxClockPause, clusterOptions: options}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			require.Equal(t, maskOutput(data.Expected), maskOutput(s.runDirective(t, data)), data.Pos)
			return data.Expected
		})
	})
}

// script interprets the commands of one file.
type script struct {
	*cluster
	t              *testing.T
	maxClockPause  time.Duration
	clusterOptions Options
	// iteration is the seed of the next cluster, and the value of $i.
	iteration int
	output    strings.Builder
	state     scriptState
}

// scriptState is what a script knows about its current cluster.
type scriptState struct {
	// origin is the true time from which "advance to=" counts.
	origin time.Duration
	rules  []messageRule
	// omitsOffers keeps followers from offering their snapshots, so that the leader must send its own.
	omitsOffers  bool
	heldMessages []*event
	images       map[*node]machineImage
	// sharedLogPaths holds the shared log of each node at its last power loss.
	sharedLogPaths map[*node]string
	// heartbeatCounts counts the appends that each node has sent.
	heartbeatCounts                      map[raft.NodeID]int
	lastServingTime, longestGap          time.Duration
	sentWriteCount, acknowledgementCount int
}

// arguments holds the words of a command after its name.
type arguments struct {
	positional []string
	options    map[string]string
}

func (a arguments) hasFlag(name string) bool { return slices.Contains(a.positional, name) }

func (s *script) runDirective(t *testing.T, data *datadriven.TestData) string {
	switch data.Cmd {
	case "run":
		s.iteration = 0
		return s.runCommands(data.Input)
	case "repeat":
		return s.repeatCommands(t, data)
	}
	t.Fatalf("%s: unknown directive %q", data.Pos, data.Cmd)
	return ""
}

// repeatCommands runs the commands with $i from 1 to count, and requires the same output each
// time, except in max-outliers runs. It reports on the runs that reached path, which shows that count was high enough.
// With machine services, whose runs are slower, service-count and service-max-outliers replace those arguments.
func (s *script) repeatCommands(t *testing.T, data *datadriven.TestData) string {
	var count, lastHit, outlierCount, maxOutlierCount int
	var path, expected string
	data.ScanArgs(t, "count", &count)
	data.ScanArgs(t, "path", &path)
	data.MaybeScanArgs(t, "max-outliers", &maxOutlierCount)
	if s.clusterOptions.UsesService && data.HasArg("service-count") {
		data.ScanArgs(t, "service-count", &count)
		data.MaybeScanArgs(t, "service-max-outliers", &maxOutlierCount)
	}
	for s.iteration = 1; s.iteration <= count; s.iteration++ {
		actual := s.runCommands(strings.ReplaceAll(data.Input, "$i", strconv.Itoa(s.iteration)))
		if actual != data.Expected && outlierCount < maxOutlierCount && !strings.Contains(actual, "violation") {
			outlierCount++
			continue
		}
		if s.iteration > 1+outlierCount && actual != expected {
			t.Fatalf("%s: $i=%d prints\n%sexpected\n%s", data.Pos, s.iteration, actual, expected)
		}
		if expected = actual; s.paths[Path(path)] > 0 {
			lastHit = s.iteration
		}
	}
	if data.HasArg("exhaustive") && lastHit == count {
		t.Fatalf("%s: $i=%d still reaches %s, so count is too low", data.Pos, count, path)
	}
	if lastHit == 0 {
		t.Fatalf("%s: no run reaches %s", data.Pos, path)
	}
	return expected
}

func (s *script) runCommands(text string) string {
	s.output.Reset()
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		parsed := arguments{options: map[string]string{}}
		for _, word := range words[1:] {
			if name, value, isOption := strings.Cut(word, "="); isOption {
				parsed.options[name] = value
			} else {
				parsed.positional = append(parsed.positional, word)
			}
		}
		if words[0] == "create" {
			s.createCluster(parsed)
		}
		s.writeTrace("SCRIPT %s", strings.TrimSpace(line))
		if violation := s.catchViolation(func() { s.runCommand(words[0], parsed) }); violation != nil {
			s.t.Log(violation)
			s.printLine("violation: %s", violation.Check)
			break
		}
	}
	return s.output.String()
}

func (s *script) runCommand(name string, a arguments) {
	if run := clusterCommands[name]; run != nil {
		run(s, a)
	} else if run := nodeCommands[name]; run != nil {
		for _, n := range s.parseNodes(a.positional[0]) {
			run(s, n, arguments{a.positional[1:], a.options})
		}
	} else {
		s.t.Fatalf("unknown command %q", name)
	}
}

func (s *script) printLine(format string, values ...any) {
	fmt.Fprintf(&s.output, format+"\n", values...)
}

func (s *script) createCluster(a arguments) {
	configured := settings{
		NodeCount: 5, PreferredLeader: 1, Timing: raft.NewDefaultTiming(), IsQuorumRead: a.hasFlag("quorum-reads"),
		RequestTimeout: 1500 * time.Millisecond, LinkLatency: 100 * time.Microsecond, DiskLatency: time.Millisecond,
		SegmentSize: 16 * vfs.BlockSize,
	}
	configured.Timing.MaxClockPause = s.maxClockPause
	if text, found := a.options["max-clock-pause"]; found {
		configured.Timing.MaxClockPause = s.parseDuration(text)
	}
	if a.hasFlag("small-log") {
		configured.SegmentSize, configured.SnapshotLogSize = 4*vfs.BlockSize, 8*vfs.BlockSize
		configured.RetainedLogSize, configured.SnapshotChunkSize = 1, 1
	}
	options := s.clusterOptions
	if *isTracing {
		options.Trace = os.Stdout
	}
	s.cluster = newCluster(uint64(s.iteration), configured, options)
	s.t.Cleanup(s.closeNodes)
	s.state = scriptState{images: map[*node]machineImage{}, sharedLogPaths: map[*node]string{}, heartbeatCounts: map[raft.NodeID]int{}}
	s.interceptMessage, s.interceptServiceMessage = s.applyRules, s.applyServiceRules
}

// parseNodes accepts a list such as "n1,n3", "all", "leader" or "previous-leader".
func (s *script) parseNodes(text string) []*node {
	switch text {
	case "", "all":
		return s.nodes
	case "previous-leader":
		terms := slices.Sorted(maps.Keys(s.leaders))
		return []*node{s.leaders[terms[len(terms)-2]].node}
	case "leader":
		if leader := s.findLeader(); leader != nil {
			return []*node{leader}
		}
		s.t.Fatalf("there is no leader:%s", s.describeNodes())
	}
	var nodes []*node
	for name := range strings.SplitSeq(text, ",") {
		nodes = append(nodes, s.nodes[s.parseInteger(strings.TrimPrefix(name, "n"))-1])
	}
	return nodes
}

func (s *script) parseInteger(text string) int {
	value, err := strconv.Atoi(text)
	require.NoError(s.t, err)
	return value
}

var durationTerm = regexp.MustCompile(`[+-]?[^+-]+`)

// parseDuration accepts sums such as "L-1ms" or "2E", where L is the effective lease, Q is the
// time after which a leader without a majority steps down and E is the election timeout, and "forever".
func (s *script) parseDuration(text string) time.Duration {
	var sum time.Duration
	for _, term := range durationTerm.FindAllString(text, -1) {
		factor, isTimeout := strings.CutSuffix(term, "E")
		switch {
		case term == "forever":
			return never
		case term == "L":
			sum += expectedLeases[s.settings.Timing.MaxClockPause]
		case term == "Q":
			sum += max(7*time.Second, s.parseDuration("L"))
		case term == "E":
			sum += s.scaleTimeout(1)
		case isTimeout:
			sum += s.scaleTimeout(float64(s.parseInteger(factor)))
		default:
			duration, err := time.ParseDuration(term)
			require.NoError(s.t, err)
			sum += duration
		}
	}
	return sum
}
