package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// generator is the source of all randomness in a run.
type generator struct{ *rand.Rand }

func newGenerator(seed, stream uint64) generator {
	return generator{rand.New(rand.NewPCG(seed, stream))}
}

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawUniform returns a duration between low and high, inclusive.
func (g generator) drawUniform(low, high time.Duration) time.Duration {
	return low + time.Duration(g.Int64N(int64(high-low)+1))
}

// drawLogUniform returns a duration between low and high, with each order of magnitude equally likely.
func (g generator) drawLogUniform(low, high time.Duration) time.Duration {
	return scaleDuration(low, math.Pow(float64(high)/float64(low), g.Float64()))
}

// Read implements io.Reader, for the directory and segment IDs of storage.
func (g generator) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(g.Uint32())
	}
	return len(buffer), nil
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawPermutation returns a shuffled copy of elements.
func drawPermutation[T any](g generator, elements []T) []T {
	shuffled := make([]T, len(elements))
	for index, source := range g.Perm(len(elements)) {
		shuffled[index] = elements[source]
	}
	return shuffled
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
