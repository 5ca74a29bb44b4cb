package client

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

var benchmarkAddress = flag.String("address", "", "a node of the cluster that benchmarks read from (default: start 64 shards of one node)")

func dialBenchmarkCluster(b *testing.B) (client *Client, keys []string) {
	addresses := []string{*benchmarkAddress}
	if *benchmarkAddress == "" {
		addresses = testcluster.Start(b, testcluster.Options{ShardCount: 64, ReplicaCount: 1, DisableFaults: true}).GetAddresses()[:1]
	}
	client, err := Dial(b.Context(), Options{AllowAnyIncarnation: true, Addresses: addresses})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { client.Close() })
	for number := range 4096 {
		keys = append(keys, fmt.Sprintf("missing:%08d", number))
		if _, _, err := client.Get(b.Context(), keys[number]); err != nil {
			b.Fatal(err)
		}
	}
	return client, keys
}

// measureCPU returns a function that reports the rate and this process's CPU use since now.
func measureCPU(b *testing.B) (report func()) {
	getCPUTime := func() float64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getCPUTime()
	return func() {
		b.StopTimer()
		b.ReportMetric((getCPUTime()-startCPUTime)/b.Elapsed().Seconds(), "cores")
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
	}
}

// timedRead measures its latency from its intended send time.
type timedRead struct {
	intendedTime time.Time
	latency      time.Duration
	err          error
	done         *sync.WaitGroup
}

func (r *timedRead) HandleReply(_ Reply, err error) {
	r.latency, r.err = time.Since(r.intendedTime), err
	r.done.Done()
}

// BenchmarkSubmitAtPeakRate sends 400,000 reads/s in an open loop.
func BenchmarkSubmitAtPeakRate(b *testing.B) {
	const interval = time.Second / 400_000
	client, keys := dialBenchmarkCluster(b)
	reads := make([]timedRead, b.N)
	var done sync.WaitGroup
	done.Add(b.N)
	report, startTime := measureCPU(b), time.Now()
	for index := range reads {
		read := &reads[index]
		read.intendedTime, read.done = startTime.Add(time.Duration(index)*interval), &done
		if delay := time.Until(read.intendedTime); delay > 0 {
			time.Sleep(delay)
		}
		if err := client.Submit(read, []byte("GET"), []byte(keys[index%len(keys)])); err != nil {
			b.Fatal(err)
		}
	}
	done.Wait()
	report()
	latencies := make([]time.Duration, b.N)
	for index, read := range reads {
		if latencies[index] = read.latency; read.err != nil {
			b.Fatal(read.err)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkConcurrentGets calls Get from 1,024 goroutines in a closed loop.
func BenchmarkConcurrentGets(b *testing.B) {
	const callerCount = 1024
	client, keys := dialBenchmarkCluster(b)
	var callers sync.WaitGroup
	report := measureCPU(b)
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller; index < b.N; index += callerCount {
				if _, _, err := client.Get(b.Context(), keys[index%len(keys)]); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	report()
}
