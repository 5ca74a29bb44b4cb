package clustersim

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
)

const archiveDirectory = "/archive"

// copies is the state of the checks of exports, backups and the archive.
type copies struct {
	fileCount int
	exports   []exportedState
	// backupPath is that of the last complete backup, which holds backupChainLength writes of the chain or more.
	backupPath        string
	backupChainLength int
	archiveHost       *simkernel.Machine
	archiver          *simkernel.Process
}

// exportedState holds the rows of an export.
type exportedState struct {
	path   string
	values map[string]string
}

func (r *run) newPath(format string) string {
	r.fileCount++
	return fmt.Sprintf(format, r.fileCount)
}

// checkExport copies one shard at a time in half of the calls, so that the copies are of different times.
func (r *run) checkExport() bool {
	path, minChainLength := r.newPath("/tmp/export-%d.csv"), r.chainLength
	if !r.attemptCommand("export", "--output", path, "--concurrency", drawElement(r.random, "1", "8")) {
		return false
	}
	r.readExport("export", r.operator, path, minChainLength)
	return true
}

// readExport expects each static key once, and the first minChainLength writes of the chain.
func (r *run) readExport(kind string, m *simkernel.Machine, path string, minChainLength int) {
	reader := csv.NewReader(bytes.NewReader(m.ReadFile(path)))
	reader.FieldsPerRecord, reader.Comment = -1, '#'
	rows, err := reader.ReadAll()
	if err != nil {
		r.failCheck(CheckCoverage, "read %s: %v", path, err)
	}
	counts, values := map[string]int{}, map[string]string{}
	for _, row := range rows {
		counts[row[0]]++
		values[row[0]] = trimPadding(row[1])
	}
	r.checkStaticKeys(kind, counts, 1)
	for index, key := range r.chainKeys {
		actual, _ := strconv.Atoi(values[key])
		if expected := (minChainLength + len(r.chainKeys) - 1 - index) / len(r.chainKeys); actual < expected {
			r.failCheck(CheckCut, "%s has %d in %s, but %d was acknowledged before its copy began", path, actual, key, expected)
		}
	}
	r.exports = append(r.exports, exportedState{path, values})
}

// checkExportedCuts expects, for each export, a timestamp up to which it has the writes of the feed, and after which it has none.
func (r *run) checkExportedCuts() {
	if r.settings.HasPreviousRelease {
		return // Cuts begin at some time of the run.
	}
	for _, export := range r.exports {
		var lastIncluded, firstOmitted string
		includedTimestamp, omittedTimestamp := int64(0), int64(math.MaxInt64)
		for _, key := range sortKeys(r.versions) {
			versions := r.versions[key]
			index := slices.IndexFunc(versions, func(v version) bool { return v.value == export.values[key] })
			if index < 0 && export.values[key] != "" {
				r.failCheck(CheckCut, "%s has %s in %s, which the feed lacks", export.path, export.values[key], key)
			}
			if index >= 0 && versions[index].timestamp > includedTimestamp {
				lastIncluded, includedTimestamp = key+"="+versions[index].value, versions[index].timestamp
			}
			if index+1 < len(versions) && versions[index+1].timestamp < omittedTimestamp {
				firstOmitted, omittedTimestamp = key+"="+versions[index+1].value, versions[index+1].timestamp
			}
		}
		if omittedTimestamp <= includedTimestamp {
			r.failCheck(CheckCut, "%s has %s with the timestamp %d, and lacks %s with %d", export.path, lastIncluded, includedTimestamp, firstOmitted, omittedTimestamp)
		}
		r.countPath("cut/export")
	}
	r.exports = nil
}

func (r *run) checkBackup() bool {
	path, minChainLength := r.newPath("/tmp/backup-%d"), r.chainLength
	if !r.attemptCommand("backup", "--output", path, "--concurrency", drawElement(r.random, "1", "8")) {
		return false
	}
	if p, isSuccess := r.executeCommand("backup", "verify", path); !isSuccess {
		r.failCheck(CheckCoverage, "the backup %s is invalid: %s", path, findError(p))
	}
	r.backupPath, r.backupChainLength = path, minChainLength
	return true
}

// startArchiver returns once the archive holds the static keys.
func (r *run) startArchiver() {
	if !r.settings.HasArchiver {
		return
	}
	r.archiveHost = r.kernel.AddMachine("archiver", netip.AddrFrom4([4]byte{10, 0, 3, 1}))
	writeFiles(r.archiveHost, r.firstConfiguration)
	r.restartArchiver()
	r.waitUntil("the archive is current", r.isArchiveCurrent)
}

func (r *run) isArchiveCurrent() bool {
	return strings.Contains(string(r.archiver.Output), "the archive is current")
}

func (r *run) restartArchiver() {
	r.archiver = r.startProgram(r.archiveHost, nil, "archive", "--config", clusterFile, "--archive", archiveDirectory)
}

func (f *fault) stopArchiver() bool {
	if f.archiveHost.IsDown() {
		return false
	}
	f.writeTrace("fault: power loss of the archiver for %v", f.duration)
	f.archiveHost.PowerOff(true)
	f.scheduleHealing(func() {
		f.archiveHost.PowerOn()
		f.restartArchiver()
	})
	return true
}

var restorablePattern = regexp.MustCompile(`restorable from (\S+) to (\S+)`)

// checkArchive expects an archive without a gap, and exports its end and a random time.
func (r *run) checkArchive() {
	if !r.settings.HasArchiver {
		return
	}
	r.waitUntil("the archive is current again", func() bool {
		if r.archiver.HasExited() { // It needs a running cluster to start.
			r.restartArchiver()
		}
		return r.isArchiveCurrent()
	})
	const maxArchiveLag = 2 * time.Second
	time.Sleep(maxArchiveLag)
	output := r.requireCommandOn(r.archiveHost, "archive", "check", "--archive", archiveDirectory).Output
	match := restorablePattern.FindStringSubmatch(string(output))
	if match == nil {
		r.failCheck(sim.CheckProcessFailure, "archive check names no restorable times: %s", output)
	}
	first, _ := time.Parse(time.RFC3339, match[1])
	last, _ := time.Parse(time.RFC3339, match[2])
	randomTime := first.Add(time.Duration(r.random.Float64() * float64(last.Sub(first)))).Round(time.Millisecond)
	for index, target := range []string{randomTime.Format(time.RFC3339Nano), "latest"} {
		path := r.newPath("/tmp/archived-%d.csv")
		r.requireCommandOn(r.archiveHost, "export", "--archive", archiveDirectory, "--time", target, "--output", path)
		r.readExport("archive", r.archiveHost, path, index*r.chainLength)
	}
	r.exports = r.exports[:len(r.exports)-1] // The latest state is no cut.
}
