package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestOrderSurvivesWrappingAndGrowth(t *testing.T) {
	var queue Queue[int]
	random := rand.New(rand.NewPCG(1, 1))
	pushCount, popCount := 0, 0
	for range 10_000 {
		if random.IntN(100) < 55 {
			queue.Push(pushCount)
			pushCount++
		} else if queue.Peek() != nil {
			if expected, actual := popCount, queue.Pop(); actual != expected {
				t.Fatalf("expected element %d, actual %d", expected, actual)
			}
			popCount++
		}
		if expected, actual := pushCount-popCount, queue.GetLength(); actual != expected {
			t.Fatalf("expected length %d, actual %d", expected, actual)
		}
	}
}
