#!/usr/bin/env bash
# Builds the programs for results.py, or runs an experiment that it lacks. Further arguments go to measure.py or leasekv chaos.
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

print_usage() {
	echo "usage: $0 build | build-peers | touch-memory | recovery | resize | restart | one-shard | overload | saturation" \
		"| sweep SYSTEM RATE... | leader-changes | failover | availability [--events EVENT,...]" >&2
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
recovery) measure_system "$large_flags" "$@" leasekv "preload: $short" wipe restart wipe restart wipe restart ;;
resize) measure_system "$large_flags" "$@" leasekv grow shrink "grow/client: --driver client" "shrink/client: --driver client" ;;
restart)
	# Leaves the 90 million request IDs of an hour at peak load, the last 15 million written at ten times peak.
	measure_system "$large_flags --warm-up 0s" "$@" leasekv "requests: --read-rate 1000 --write-rate 625000 --duration 120s" 4000000 restart restart restart
	;;
one-shard) measure_repeatedly "--flags=--shard 3 --keys 1562500" "$@" leasekv 400000 ;;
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
leader-changes) measure_system leasekv "--flags=--keys 10000000 --duration 8s" 400000 transfer kill "$@" ;;
sweep) measure_repeatedly "$small_flags --duration 4s" "$@" ;;
failover) bin/leasekv chaos failover --shards 64 --trials 20 "$@" ;;
availability) bin/leasekv chaos availability --shards 64 --output "chaos-results/$(date +%Y%m%d-%H%M%S)" "$@" ;;
*) print_usage ;;
esac
