package affinity

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	loadInterval = 200 * time.Millisecond
	// loadWeight is that of the newest interval in the moving average.
	loadWeight = 0.3
	// CPUs begin to be scarce at the busy fraction minScarceLoad, and are fully so from maxScarceLoad.
	minScarceLoad, maxScarceLoad = 0.7, 0.85
)

// LoadMeter measures the work of all processes on the CPUs that the thread of Run may use. It does not know of cgroup quotas.
type LoadMeter struct{ loadBits atomic.Uint64 }

// GetScarcity returns 0 while threads rarely wait for a CPU, and up to 1 otherwise. It is safe on any goroutine.
func (m *LoadMeter) GetScarcity() float64 {
	return min(max((m.getLoad()-minScarceLoad)/(maxScarceLoad-minScarceLoad), 0), 1)
}

func (m *LoadMeter) getLoad() float64 { return math.Float64frombits(m.loadBits.Load()) }

// Run measures until ctx is done.
func (m *LoadMeter) Run(ctx context.Context) error {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return err
	}
	defer file.Close()
	var text bytes.Buffer
	var previous idleSample
	for ticks := time.Tick(loadInterval); ; {
		text.Reset()
		if _, err := text.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
			return err
		}
		cpus, err := GetAllowed()
		if err != nil {
			return err
		}
		sample, err := parseIdleTime(text.Bytes(), &cpus)
		if err != nil {
			return err
		}
		sample.time = time.Now()
		m.addInterval(previous, sample)
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			previous = sample
		}
	}
}

// idleSample holds the total idle time of cpuCount CPUs. Unlike their busy time, the kernel does not estimate it from timer ticks.
type idleSample struct {
	time        time.Time
	idleSeconds float64
	cpuCount    int
}

// parseIdleTime takes the text of proc_stat(5). Unlike procfs.FS.Stat, it allocates nothing, so a gateway collects no garbage for it.
func parseIdleTime(text []byte, cpus *unix.CPUSet) (sample idleSample, err error) {
	const idleField, ioWaitField, ticksPerSecond = 4, 5, 100
	for line := range bytes.Lines(text) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU || bytes.HasPrefix(line, []byte(" ")) { // The first line holds the sums.
			continue
		}
		var values [ioWaitField + 1]int
		for index := range values {
			var field []byte
			field, line, _ = bytes.Cut(line, []byte(" "))
			if values[index], err = strconv.Atoi(string(field)); err != nil {
				return sample, fmt.Errorf("parse field %d of a CPU in /proc/stat: %w", index, err)
			}
		}
		if cpus.IsSet(values[0]) {
			sample.idleSeconds += float64(values[idleField]+values[ioWaitField]) / ticksPerSecond
			sample.cpuCount++
		}
	}
	return sample, nil
}

func (m *LoadMeter) addInterval(start, end idleSample) {
	if load, isKnown := computeLoad(start, end); isKnown {
		m.loadBits.Store(math.Float64bits((1-loadWeight)*m.getLoad() + loadWeight*load))
	}
}

// computeLoad returns the busy fraction of the CPUs between two samples.
func computeLoad(start, end idleSample) (load float64, isKnown bool) {
	load = 1 - (end.idleSeconds-start.idleSeconds)/end.time.Sub(start.time).Seconds()/float64(end.cpuCount)
	return min(max(load, 0), 1), start.cpuCount == end.cpuCount && end.cpuCount > 0
}
