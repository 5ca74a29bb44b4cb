// Package bench generates an open-loop load on a cluster, measures it and checks every answer.
//
// PrepareLoad connects and preloads, Load.Run sends the load and reads the written keys back, and the
// Result holds latencies, read gaps and violations. docs/testing/bench.md describes the method.
package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// Driver selects the code that sends the load.
type Driver string

const (
	// DriverLoop speaks RESP from one event loop per thread.
	DriverLoop Driver = "loop"
	// DriverClient submits requests to the public Go client, or calls Options.Store.
	DriverClient Driver = "client"
)

// Workload selects the writes of a load.
type Workload string

const (
	// WorkloadDebit writes single keys, as Options.ValueSize describes.
	WorkloadDebit Workload = "debit"
	// WorkloadAuthorize alternates between an AUTHORIZE on three limits with HOLD, and the CAPTURE of an earlier one.
	WorkloadAuthorize Workload = "authorize"
	// WorkloadHold sends only such authorizations, and leaves their holds open.
	WorkloadHold Workload = "hold"
	// WorkloadExpire sends them only during the warm-up. All holds then expire together, during the measured reads.
	WorkloadExpire Workload = "expire"
)

var workloads = []Workload{WorkloadDebit, WorkloadAuthorize, WorkloadHold, WorkloadExpire}

// Limits on Options.
const (
	MaxKeyCount  = 1 << 30
	MinValueSize = 16
	MaxValueSize = 1 << 20

	maxRate            = 100_000_000
	maxThreadCount     = 256
	maxConnectionCount = 1 << 20
	maxHotKeyCount     = 1024
	maxBurstSize       = 10_000_000
)

const threadsPerCallDriver = 4

// AllShards is the value of Options.Shard that spreads the load over the whole cluster.
const AllShards = -1

// ErrInvalidOptions is wrapped by every error about a value in Options.
var ErrInvalidOptions = errors.New("invalid option")

// Options describes one load. Start from NewDefaultOptions.
type Options struct {
	// Addresses are the client addresses of one or more nodes.
	Addresses []string `json:"addresses"`
	// Gateways, if set, receive the requests of each shard in turn. The preload and the read-back still use the nodes.
	Gateways []string `json:"gateways,omitempty"`
	// IsGatewayByShard sends all requests of shard n to Gateways[n mod len(Gateways)] instead.
	IsGatewayByShard bool `json:"gateway_by_shard,omitempty"`
	// IsDirect makes DriverLoop send its reads to the nodes, as a cluster client does, and not over read links.
	IsDirect bool `json:"direct,omitempty"`
	// GetCredentials is nil unless the cluster is secured.
	GetCredentials credentials.Source `json:"-"`
	// Store, if set, replaces Addresses and requires DriverClient. The caller closes it.
	Store  Store  `json:"-"`
	Driver Driver `json:"driver"`

	Workload Workload `json:"workload"`
	// CardsPerAccount cards share the third limit of their authorizations.
	CardsPerAccount int `json:"cards_per_account"`

	ReadRate  float64 `json:"read_rate"`  // per second
	WriteRate float64 `json:"write_rate"` // per second
	// BurstSize further writes are due at once after every BurstInterval.
	BurstSize     int           `json:"burst_size"`
	BurstInterval time.Duration `json:"burst_interval_ns"`
	// DuplicateFraction of the acknowledged debits are sent again with the same request ID.
	DuplicateFraction float64 `json:"duplicate_fraction"`

	// WarmUp precedes Duration. Its requests are checked and appear in the Timeline, but not in
	// Result.Reads and Result.Writes.
	WarmUp time.Duration `json:"warm_up_ns"`
	// WarmUpFactor multiplies both rates during the warm-up.
	WarmUpFactor float64 `json:"warm_up_factor"`
	// Duration is the measured time. With 0, the load runs until Load.Stop.
	Duration time.Duration `json:"duration_ns"`
	// A request fails once it is ReadTimeout or WriteTimeout late. Until then it is retried if
	// that is safe. WriteTimeout must be below the cluster's request_id_retention.
	ReadTimeout  time.Duration `json:"read_timeout_ns"`
	WriteTimeout time.Duration `json:"write_timeout_ns"`

	KeyCount int `json:"key_count"`
	// KeyPrefix is the first six bytes of every key. Concurrent loads need different prefixes.
	KeyPrefix string `json:"key_prefix"`
	// ValueSize 0 selects counters and debits. Any other size selects opaque values and SET.
	ValueSize int `json:"value_size"`
	// Shard is the only shard that holds keys and receives load, or AllShards.
	Shard        int     `json:"shard"`
	ZipfExponent float64 `json:"zipf_exponent"`
	// HotKeyCount keys receive HotFraction of the requests on top of their Zipf share.
	HotKeyCount int     `json:"hot_key_count"`
	HotFraction float64 `json:"hot_fraction"`
	// HotSlotFraction of the requests go to the keys of one slot, evenly, instead.
	HotSlotFraction float64 `json:"hot_slot_fraction,omitempty"`
	// Seed determines the arrival times and which keys are busy.
	Seed uint64 `json:"seed"`

	ThreadCount int `json:"thread_count"`
	// ConnectionCount 0 selects one pipelined read and one pipelined write connection per shard.
	// Any other value opens that many connections, with at most PipelineDepth unanswered requests on each.
	ConnectionCount int `json:"connection_count"`
	PipelineDepth   int `json:"pipeline_depth"`
	// PoolCount, unless 0, divides the connections among that many ordinary pools, each to one of Gateways.
	// A request goes to a random pool, and waits there for an idle connection.
	PoolCount int       `json:"pool_count,omitempty"`
	PoolOrder PoolOrder `json:"pool_order"`

	// ClientCount Go clients share the requests of DriverClient at random. 0 means 1.
	ClientCount int `json:"client_count,omitempty"`

	// FollowsFeed adds a consumer of the whole change feed.
	FollowsFeed bool `json:"feed,omitempty"`

	// SeriesInterval is the resolution of the Timeline.
	SeriesInterval time.Duration `json:"series_interval_ns"`
	// MinGap is the duration of the shortest read gap that is recorded.
	MinGap time.Duration `json:"min_gap_ns"`
	// OnProgress, if set, is called several times a second, never concurrently.
	OnProgress func(Progress) `json:"-"`
}

// NewDefaultOptions returns the main job at peak load, with a fresh seed.
func NewDefaultOptions() Options {
	return Options{
		Addresses:         []string{"127.0.0.1:7000"},
		Driver:            DriverLoop,
		Workload:          WorkloadDebit,
		CardsPerAccount:   1,
		ReadRate:          400_000,
		WriteRate:         25_000,
		BurstInterval:     5 * time.Second,
		DuplicateFraction: 0.001,
		WarmUp:            3 * time.Second,
		Duration:          60 * time.Second,
		ReadTimeout:       20 * time.Second,
		WriteTimeout:      20 * time.Second,
		KeyCount:          10_000_000,
		KeyPrefix:         "bench:",
		Shard:             AllShards,
		ZipfExponent:      0.99,
		HotKeyCount:       8,
		HotFraction:       0.05,
		Seed:              rand.Uint64N(1 << 53), // exact in a JSON number
		ThreadCount:       min(8, max(1, runtime.GOMAXPROCS(0)/2)),
		PipelineDepth:     1,
		PoolOrder:         PoolLIFO,
		WarmUpFactor:      1,
		SeriesInterval:    time.Second,
		MinGap:            10 * time.Millisecond,
	}
}

// PeakShardCount is the number of shards that carry the load of NewDefaultOptions.
const PeakShardCount = 64

// NewScaledOptions returns NewDefaultOptions with the same rates and key count for each of shardCount shards.
func NewScaledOptions(shardCount int) Options {
	options, scale := NewDefaultOptions(), float64(shardCount)/PeakShardCount
	options.ReadRate *= scale
	options.WriteRate *= scale
	options.KeyCount = int(float64(options.KeyCount) * scale)
	return options
}

// Validate returns an error that names each invalid value.
func (o *Options) Validate() error {
	var errs []error
	require := func(isValid bool, name string, value any, bound string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf("%w: %s %v must be %s", ErrInvalidOptions, name, value, fmt.Sprintf(bound, arguments...)))
		}
	}
	require(o.Store != nil || len(o.Addresses) > 0, "address", o.Addresses, "at least one host:port")
	require(o.Driver == DriverClient || o.Driver == DriverLoop && o.Store == nil, "driver", o.Driver, "%q or %q", DriverLoop, DriverClient)
	require(len(o.Gateways) > 0 || !o.IsGatewayByShard, "gateways", o.Gateways, "set with gateway-by-shard")
	require(len(o.Gateways) == 0 || o.Driver == DriverLoop, "gateways", o.Gateways, "empty with driver %q", o.Driver)
	require(!o.IsDirect || o.Driver == DriverLoop && len(o.Gateways) == 0, "direct", o.IsDirect, "false with gateways or driver %q", DriverClient)
	require(!o.FollowsFeed || o.Store == nil, "feed", o.FollowsFeed, "false with another store")
	require(slices.Contains(workloads, o.Workload), "workload", o.Workload, "one of %v", workloads)
	require(!o.hasHolds() || o.ValueSize == 0 && o.Store == nil, "workload", o.Workload, "%q with value-size or another store", WorkloadDebit)
	require(o.CardsPerAccount >= 1 && o.CardsPerAccount <= MaxKeyCount, "cards-per-account", o.CardsPerAccount, "from 1 to %d", MaxKeyCount)
	require(o.CardsPerAccount <= 1 || o.hasHolds(), "cards-per-account", o.CardsPerAccount, "1 with workload %q", o.Workload)
	require(!o.hasHolds() || o.KeyCount >= o.countAccountKeys(), "keys", o.KeyCount, "at least %d for an account with %d cards", o.countAccountKeys(), o.CardsPerAccount)
	if o.Workload == WorkloadExpire {
		minDuration := o.getExpiryTime() + time.Second - o.WarmUp
		require(o.WarmUp > 0 && o.WriteRate > 0 || o.WarmUp >= o.BurstInterval && o.BurstSize > 0, "warm-up", o.WarmUp, "a time with writes for workload %q", o.Workload)
		require(o.Duration == 0 || o.Duration >= minDuration, "duration", o.Duration, "at least %v for workload %q", minDuration, o.Workload)
	}
	require(o.ReadRate >= 0 && o.ReadRate <= maxRate, "read-rate", o.ReadRate, "from 0 to %d", maxRate)
	require(o.WriteRate >= 0 && o.WriteRate <= maxRate, "write-rate", o.WriteRate, "from 0 to %d", maxRate)
	require(o.ReadRate != 0 || o.hasWrites(), "read-rate", o.ReadRate, "positive if there are no writes")
	require(o.BurstSize >= 0 && o.BurstSize <= maxBurstSize, "burst-size", o.BurstSize, "from 0 to %d", maxBurstSize)
	require(o.BurstSize == 0 || o.BurstInterval >= time.Millisecond, "burst-interval", o.BurstInterval, "at least 1ms")
	require(o.DuplicateFraction >= 0 && o.DuplicateFraction <= 1, "duplicate-fraction", o.DuplicateFraction, "from 0 to 1")
	require(o.WarmUp >= 0, "warm-up", o.WarmUp, "at least 0")
	require(o.WarmUpFactor >= 1 && o.WarmUpFactor*max(o.ReadRate, o.WriteRate) <= maxRate || o.WarmUpFactor == 1, "warm-up-factor", o.WarmUpFactor, "at least 1, and keep the rates within %d", maxRate)
	require(o.Duration >= 0, "duration", o.Duration, "at least 0")
	require(o.ReadTimeout > 0, "read-timeout", o.ReadTimeout, "positive")
	require(o.WriteTimeout > 0, "write-timeout", o.WriteTimeout, "positive")
	require(o.KeyCount >= 1 && o.KeyCount <= MaxKeyCount, "keys", o.KeyCount, "from 1 to %d", MaxKeyCount)
	require(len(o.KeyPrefix) == keyPrefixSize && !strings.ContainsAny(o.KeyPrefix, "{}"),
		"key-prefix", fmt.Sprintf("%q", o.KeyPrefix), "%d bytes without braces", keyPrefixSize)
	require(o.ValueSize == 0 || o.ValueSize >= MinValueSize && o.ValueSize <= MaxValueSize,
		"value-size", o.ValueSize, "0 or from %d to %d", MinValueSize, MaxValueSize)
	require(o.Shard >= AllShards, "shard", o.Shard, "a shard index, or %d for all shards", AllShards)
	require(o.ZipfExponent >= 0 && o.ZipfExponent <= 4, "zipf", o.ZipfExponent, "from 0 to 4")
	require(o.HotKeyCount >= 0 && o.HotKeyCount <= maxHotKeyCount, "hot-keys", o.HotKeyCount, "from 0 to %d", maxHotKeyCount)
	require(o.HotFraction >= 0 && o.HotFraction < 1, "hot-fraction", o.HotFraction, "at least 0 and below 1")
	require(o.HotSlotFraction >= 0 && o.HotSlotFraction < 1, "hot-slot-fraction", o.HotSlotFraction, "at least 0 and below 1")
	require(o.ThreadCount >= 1 && o.ThreadCount <= maxThreadCount, "threads", o.ThreadCount, "from 1 to %d", maxThreadCount)
	require(o.ConnectionCount >= 0 && o.ConnectionCount <= maxConnectionCount, "connections", o.ConnectionCount, "from 0 to %d", maxConnectionCount)
	require(o.ConnectionCount == 0 || o.Driver == DriverLoop, "connections", o.ConnectionCount, "0 with driver %q", o.Driver)
	require(o.ClientCount >= 0 && o.ClientCount <= maxConnectionCount, "clients", o.ClientCount, "from 1 to %d", maxConnectionCount)
	require(o.ClientCount <= 1 || len(o.Gateways) == 0, "clients", o.ClientCount, "1 with gateways")
	require(o.PipelineDepth >= 1 && o.PipelineDepth <= routing.MaxWindow, "pipeline-depth", o.PipelineDepth, "from 1 to %d", routing.MaxWindow)
	require(o.PipelineDepth <= 1 || o.ConnectionCount != 0, "pipeline-depth", o.PipelineDepth, "1 unless connections is set")
	require(o.PoolCount >= 0 && o.PoolCount <= max(o.ConnectionCount, 0), "pools", o.PoolCount, "from 0 to connections %d", o.ConnectionCount)
	require(o.PoolCount == 0 || len(o.Gateways) > 0 && !o.IsGatewayByShard && o.PipelineDepth == 1, "pools", o.PoolCount, "0 without gateways, or with gateway-by-shard or pipeline-depth")
	require(o.PoolOrder == PoolLIFO || o.PoolOrder == PoolFIFO, "pool-order", o.PoolOrder, "%q or %q", PoolLIFO, PoolFIFO)
	require(o.SeriesInterval >= time.Millisecond, "series-interval", o.SeriesInterval, "at least 1ms")
	require(o.MinGap > 0, "min-gap", o.MinGap, "positive")
	return errors.Join(errs...)
}

// countWorkers leaves most threads to the client library with DriverClient: its goroutines starve
// if every processor paces requests (journal/bench-driver.md).
func (o *Options) countWorkers() int {
	if o.Driver == DriverClient {
		return max(o.ThreadCount/threadsPerCallDriver, 1)
	}
	return o.ThreadCount
}

func (o *Options) hasWrites() bool { return o.WriteRate != 0 || o.BurstSize != 0 }

func (o *Options) hasHolds() bool { return o.Workload != WorkloadDebit }

// limitWriteTime returns intendedTime, or never if the workload sends no write then.
func (o *Options) limitWriteTime(intendedTime time.Duration) time.Duration {
	if o.Workload == WorkloadExpire && intendedTime > o.WarmUp {
		return never
	}
	return intendedTime
}

func (o *Options) getTimeout(op operation) time.Duration {
	if op == opRead {
		return o.ReadTimeout
	}
	return o.WriteTimeout
}
