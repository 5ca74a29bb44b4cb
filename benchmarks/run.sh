#!/usr/bin/env bash
# Runs one experiment of docs/performance.md. Further arguments go to measure.py or leasekv chaos.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -r short_flags="--flags=--keys 2000000 --duration 4s --warm-up 1s --read-timeout 3s --write-timeout 3s"
declare -ra workload_steps=(
	"connections: --connections 10000 --read-rate 200000 --write-rate 12500"
	"mix: --read-rate 200000 --write-rate 200000"
	"bursts: --burst-size 50000 --burst-interval 2s"
	"4KiB: --value-size 4096 --keys 100000 --key-prefix large: --write-rate 5000"
)

measure_system() { benchmarks/measure.py "$@"; }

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
main)
	measure_system leasekv "--flags=--keys 100000000" 400000 4000000 400000 4000000 400000 4000000 memory "wipe: --duration 30s" restart "$@"
	;;
tls) measure_system leasekv-tls 400000 400000 400000 "$@" ;;
one-shard) measure_system leasekv "--flags=--shard 3 --keys 1562500 --duration 15s" 400000 400000 400000 "$@" ;;
overload) measure_system leasekv "$short_flags" 400000 8000000 16000000 "write-overload: --write-rate 4000000" 400000 "$@" ;;
compare) measure_system "$@" "$short_flags" 100000 400000 1200000 4000000 "${workload_steps[@]}" ;;
sweep) measure_system "$short_flags" "$@" ;;
scale)
	declare -ri shard_count=$1
	measure_system leasekv "$short_flags" --shards "$shard_count" idle 400000 4000000
	;;
failover) bin/leasekv chaos failover --shards 64 --trials 20 "$@" ;;
*)
	echo "usage: $0 build | build-peers | main | tls | one-shard | overload | compare SYSTEM | sweep SYSTEM RATE... | scale SHARD_COUNT | failover" >&2
	exit 2
	;;
esac
