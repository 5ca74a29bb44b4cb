// Package console holds what the commands that run a load share: flags, progress display and reports.
package console

import (
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

// Settings holds the flags of a load.
type Settings struct {
	Options        bench.Options
	CPUList        string
	IsJSON         bool
	AllowsFailures bool

	flags *pflag.FlagSet
}

// BindFlags defines the flags of a load, except for the addresses.
func BindFlags(flags *pflag.FlagSet) *Settings {
	s := &Settings{Options: bench.NewDefaultOptions(), flags: flags}
	o := &s.Options
	flags.SortFlags = false
	flags.Float64Var(&o.ReadRate, "read-rate", o.ReadRate, "reads per second")
	flags.Float64Var(&o.WriteRate, "write-rate", o.WriteRate, "writes per second")
	flags.IntVar(&o.KeyCount, "keys", o.KeyCount, "number of keys")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "measured time; 0 runs until interrupted")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "time before the measured time")
	flags.Float64Var(&o.WarmUpFactor, "warm-up-factor", o.WarmUpFactor, "multiply the rates by this during the warm-up, to measure the recovery from an overload")
	flags.IntVar(&o.Shard, "shard", o.Shard, "put all keys and load on this shard; -1 uses all shards")
	flags.IntVar(&o.ConnectionCount, "connections", o.ConnectionCount, "use this many connections; 0 pipelines on two connections a shard")
	flags.IntVar(&o.PipelineDepth, "pipeline-depth", o.PipelineDepth, "unanswered requests on each connection, with --connections")
	flags.StringVar((*string)(&o.Workload), "workload", string(o.Workload),
		`"debit"; "authorize" (holds on three limits, and their captures); "hold" (they stay open); "expire" (those of the warm-up expire at once)`)
	flags.IntVar(&o.CardsPerAccount, "cards-per-account", o.CardsPerAccount, "cards, of two keys each, whose authorizations share one more key")
	flags.IntVar(&o.ValueSize, "value-size", o.ValueSize, "write values of 16 bytes to 1 MiB with SET; 0 debits counters")
	flags.IntVar(&o.BurstSize, "burst-size", o.BurstSize, "further writes that are due at once after each burst-interval")
	flags.DurationVar(&o.BurstInterval, "burst-interval", o.BurstInterval, "time between write bursts")
	flags.Float64Var(&o.ZipfExponent, "zipf", o.ZipfExponent, "exponent of the key popularity; 0 is uniform")
	flags.IntVar(&o.HotKeyCount, "hot-keys", o.HotKeyCount, "number of hot accounts")
	flags.Float64Var(&o.HotFraction, "hot-fraction", o.HotFraction, "fraction of requests for the hot accounts, on top of their Zipf share")
	flags.Float64Var(&o.HotSlotFraction, "hot-slot-fraction", o.HotSlotFraction, "fraction of requests for the keys of one slot")
	flags.Float64Var(&o.DuplicateFraction, "duplicate-fraction", o.DuplicateFraction, "fraction of debits that are sent again with the same request ID")
	flags.DurationVar(&o.ReadTimeout, "read-timeout", o.ReadTimeout, "time for which a read is retried")
	flags.DurationVar(&o.WriteTimeout, "write-timeout", o.WriteTimeout, "time for which a write is retried; keep it below request_id_retention")
	flags.StringVar(&o.KeyPrefix, "key-prefix", o.KeyPrefix, "first six bytes of every key; concurrent runs need different prefixes")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the arrival times and the busy keys")
	flags.Lookup("seed").DefValue = "random"
	flags.StringVar((*string)(&o.Driver), "driver", string(o.Driver), `"loop" (one event loop a thread) or "client" (the Go client)`)
	flags.IntVar(&o.ThreadCount, "threads", o.ThreadCount, "generator threads; with --cpus, the default is one for each CPU")
	flags.StringVar(&s.CPUList, "cpus", "", "confine the generator to these CPUs, such as 0-7")
	flags.BoolVar(&s.AllowsFailures, "allow-failures", false, "exit with 0 although requests failed; a wrong answer always exits with 1")
	flags.BoolVar(&s.IsJSON, "json", false, "print the result as JSON")
	return s
}
