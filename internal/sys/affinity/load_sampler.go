package affinity

import (
	"os"
	"sync"
	"time"
)

// An interval of LoadSampler spans ten ticks of proc_stat(5) or more, and is recent.
const minSampleInterval, maxSampleInterval = 100 * time.Millisecond, 5 * time.Second

// LoadSampler is a LoadMeter for occasional use, without a goroutine. The zero value is ready, and safe for concurrent use.
type LoadSampler struct {
	mutex    sync.Mutex
	previous idleSample
	load     float64
}

// MeasureLoad returns the busy fraction of the CPUs that this process may use, in the last interval between its calls.
// That is 1 until such an interval has passed.
func (s *LoadSampler) MeasureLoad() (float64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.previous.time) < minSampleInterval {
		return s.load, nil
	}
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		return 0, err
	}
	cpus, err := GetAllowed()
	if err != nil {
		return 0, err
	}
	sample, err := parseIdleTime(text, &cpus)
	if err != nil {
		return 0, err
	}
	sample.time = time.Now()
	s.addSample(sample)
	return s.load, nil
}

func (s *LoadSampler) addSample(sample idleSample) {
	load, isKnown := computeLoad(s.previous, sample)
	if !isKnown || sample.time.Sub(s.previous.time) > maxSampleInterval {
		load = 1
	}
	s.previous, s.load = sample, load
}
