package affinity

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The new goroutines run first at each renewal, so other threads take the two Threads over.
func TestThreadsKeepTheirCPUsWhenTheRuntimeMovesThem(t *testing.T) {
	allowed, err := GetAllowed()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ConfineProcess(&allowed)) })
	numbers := ListCPUs(allowed)
	var threads errgroup.Group
	for _, cpu := range []int{numbers[0], numbers[len(numbers)-1]} {
		threads.Go(func() error {
			thread, err := LockThread()
			if err != nil {
				return err
			}
			defer thread.Release()
			expected := NewSingleCPU(cpu)
			if err := thread.SetCPUs(expected); err != nil {
				return err
			}
			if err := ConfineProcess(&allowed); err != nil {
				return err
			}
			var others sync.WaitGroup
			defer others.Wait()
			for step := range 200 {
				others.Go(runtime.Gosched)
				thread.RenewTimeSlice(time.Duration(step) * timeSliceRenewalInterval)
				if actual, _ := GetAllowed(); actual != expected {
					return fmt.Errorf("step %d has the CPUs %s, expected %d", step, FormatList(actual), cpu)
				}
			}
			return nil
		})
	}
	require.NoError(t, threads.Wait())
	require.Empty(t, placement.threads)
}
