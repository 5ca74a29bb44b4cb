#!/usr/bin/env bash
# Runs one experiment of docs/results.md. Further arguments go to measure.py or leasekv chaos.
# A load lasts 60 s unless its step has a --duration, and each experiment runs it three times.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -ri run_count=3
declare -r small_flags="--flags=--keys 2000000 --warm-up 1s --read-timeout 3s --write-timeout 3s"
declare -r large_flags="--flags=--keys 100000000"
# For the points that decide no target.
declare -r short="--duration 5s"
# The windows of the write connections of a shard together exceed its limit of uncommitted writes.
declare -r write_flood_flags="--connections 1024 --pipeline-depth 4096 --write-timeout 1s"

measure_system() { benchmarks/measure.py "$@"; }

# Runs the steps in rotation on one cluster. The arguments are measure.py's.
measure_repeatedly() { measure_system --rounds "$run_count" "$@"; }

# One run of the comparison. The read rates of 60 s lie just below the highest at which each system holds 2 ms.
compare_system() {
	local -a rates
	case $1 in
	leasekv) rates=({100000,400000,1200000,4000000}": $short" 6000000 {8000000,10000000}": $short") ;;
	valkey-everysec) rates=({100000,400000,600000}": $short" 800000 {1000000,1200000,2000000}": $short") ;;
	*) print_usage ;;
	esac
	measure_system "$small_flags" "${@:2}" "$1" "${rates[@]}" \
		"mix: --read-rate 200000 --write-rate 200000" \
		"bursts: --burst-size 50000 --burst-interval 2s" \
		"4KiB: --value-size 4096 --keys 100000 --key-prefix large: --write-rate 5000" \
		"connections-200k: --connections 10000 --read-rate 200000 --write-rate 12500 $short" \
		"connections-300k: --connections 10000 --read-rate 300000 --write-rate 18750 $short" \
		"connections-400k: --connections 10000"
}

print_usage() {
	echo "usage: $0 build | build-peers | touch-memory | main | recovery | resize | restart | gateways | service | tls | one-shard | quorum | client | overload | saturation | authorize" \
		"| compare | compare-once leasekv|valkey-everysec | sweep SYSTEM RATE... | scale SHARD_COUNT | leader-changes | failover | availability [--events EVENT,...]" >&2
	exit 2
}

declare -r experiment=${1:-}
shift || true
case $experiment in
build)
	export CGO_ENABLED=0
	go build -o bin/ ./cmd/leasekv
	;;
build-peers)
	export CGO_ENABLED=0
	go build -C peers -o ../bin/ .
	go build -C peers -o ../bin/etcd go.etcd.io/etcd/server/v3
	;;
touch-memory) benchmarks/touch_memory.py ;;
main)
	measure_system "$large_flags" "$@" leasekv preload 4000000 400000 4000000 400000 4000000 memory \
		"transfer: --driver client" "kill: --driver client" restart
	;;
gateways) measure_repeatedly "--flags=--keys 10000000 --duration 10s" "$@" leasekv "nodes: --direct" routed gateways "gateways/reads: --write-rate 0" 4000000 ;;
service)
	measure_repeatedly "$large_flags" "$@" leasekv 400000/routed gateways/any "400000/nodes: --direct" 4000000/routed "debits: --write-rate 200000" \
		service-{kill,pause}": --duration 8s"
	measure_repeatedly "$large_flags" "$@" leasekv-tls gateways/any
	measure_repeatedly "$large_flags" "$@" --server-cpus 8 leasekv 400000/routed
	measure_repeatedly "$large_flags" "$@" leasekv-quorum 400000/routed
	;;
recovery) measure_system "$large_flags" "$@" leasekv "preload: $short" wipe restart wipe restart wipe restart ;;
resize) measure_system "$large_flags" "$@" leasekv grow shrink "grow/client: --driver client" "shrink/client: --driver client" ;;
restart)
	# Leaves the 90 million request IDs of an hour at peak load, the last 15 million written at ten times peak.
	measure_system "$large_flags --warm-up 0s" "$@" leasekv "requests: --read-rate 1000 --write-rate 625000 --duration 120s" 4000000 restart restart restart
	;;
tls) measure_repeatedly "$@" leasekv-tls 400000 ;;
one-shard) measure_repeatedly "--flags=--shard 3 --keys 1562500" "$@" leasekv 400000 ;;
quorum) measure_repeatedly "$small_flags" "$@" leasekv-quorum "100000: $short" 400000 {1200000,4000000}": $short" ;;
client) measure_repeatedly "$small_flags" "$@" leasekv "client: --driver client --duration 10s" ;;
overload)
	# Each run has a cluster of its own, because the nodes keep every request ID for an hour.
	for _ in $(seq "$run_count"); do
		measure_system "$small_flags" "$@" leasekv "writes: --write-rate 4000000 $write_flood_flags" "400000: --duration 10s"
	done
	;;
saturation)
	measure_system "$small_flags $short" "$@" leasekv "writes-1M: --write-rate 1000000 $write_flood_flags" "writes-2M: --write-rate 2000000 $write_flood_flags" 16000000 \
		"one-shard: --shard 3 --keys 31250 --key-prefix other: --read-rate 6250 --write-rate 1000000 $write_flood_flags --connections 64" 400000
	;;
authorize)
	# The last step opens 100,000 holds in each of ten seconds, all of which expire two seconds after the last.
	measure_repeatedly "$@" leasekv 400000 "authorize: --workload authorize" \
		"one-account: --workload authorize --cards-per-account 10000 --keys 20001 --key-prefix other: --zipf 0 --hot-keys 0 --read-rate 6250 --write-rate 40000 --duration 20s" \
		"expire: --workload expire --write-rate 0 --burst-size 100000 --burst-interval 1s --warm-up 10.9s --duration 51.1s"
	;;
compare)
	for _ in $(seq "$run_count"); do
		compare_system leasekv "$@"
		compare_system valkey-everysec "$@"
	done
	;;
compare-once) compare_system "${1:-}" "${@:2}" ;;
leader-changes) measure_system leasekv "--flags=--keys 10000000 --duration 8s" 400000 transfer kill "$@" ;;
sweep) measure_repeatedly "$small_flags --duration 4s" "$@" ;;
scale) measure_repeatedly "$small_flags $short" --shards "${1:?scale needs a shard count}" "${@:2}" leasekv idle 400000 1200000 4000000 ;;
failover) bin/leasekv chaos failover --shards 64 --trials 20 "$@" ;;
availability) bin/leasekv chaos availability --shards 64 --output "chaos-results/$(date +%Y%m%d-%H%M%S)" "$@" ;;
*) print_usage ;;
esac
