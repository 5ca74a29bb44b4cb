#!/usr/bin/env bash
# Runs one experiment of docs/performance.md. Further arguments go to measure.py or leasekv chaos.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -r short_flags="--flags=--keys 2000000 --duration 4s --warm-up 1s --read-timeout 3s --write-timeout 3s"
declare -ra workload_steps=(
	"connections: --connections 10000 --read-rate 200000 --write-rate 12500"
	"connections-peak: --connections 10000"
	"mix: --read-rate 200000 --write-rate 200000"
	"bursts: --burst-size 50000 --burst-interval 2s"
	"4KiB: --value-size 4096 --keys 100000 --key-prefix large: --write-rate 5000"
)
# The read rates of the comparison bracket the highest rate at which each system holds 2 ms.
declare -rA compared_rates=(
	[leasekv]="100000 400000 1200000 2000000 3000000 4000000 5000000 6000000"
	[valkey-everysec]="100000 400000 500000 600000 700000 800000 1000000 1200000 2000000"
	[leasekv-quorum]="100000 400000 1200000 4000000"
	[valkey-always]="100000 400000 1200000"
	[etcd]="4000 12000 40000"
)
# The windows of the write connections of a shard together exceed its limit of uncommitted writes.
declare -r deep_pipeline_flags="--pipeline-depth 4096 --write-timeout 1s"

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
	measure_system leasekv "--flags=--keys 100000000" 400000 4000000 400000 4000000 400000 4000000 memory \
		"transfer: --driver client" "kill: --driver client" "wipe: --duration 30s" restart "$@"
	;;
tls) measure_system leasekv-tls 400000 400000 400000 "$@" ;;
one-shard) measure_system leasekv "--flags=--shard 3 --keys 1562500 --duration 15s" 400000 400000 400000 "$@" ;;
overload)
	measure_system leasekv "$short_flags" 400000 8000000 16000000 "writes: --write-rate 3000000 --connections 1024 $deep_pipeline_flags" \
		"one-shard: --shard 3 --keys 31250 --key-prefix other: --read-rate 6250 --write-rate 1000000 --connections 64 $deep_pipeline_flags" 400000 "$@"
	;;
compare)
	declare -r system=${1:?compare needs one of: ${!compared_rates[*]}}
	read -ra steps <<<"${compared_rates[$system]}"
	flags=$short_flags
	case $system in
	leasekv | valkey-everysec) steps+=("${workload_steps[@]}") ;;
	etcd) flags="--flags=--keys 100000 --duration 4s --warm-up 1s" ;;
	esac
	measure_system "$flags" "${@:2}" "$system" "${steps[@]}"
	;;
leader-changes) measure_system leasekv "--flags=--keys 10000000 --duration 8s" 400000 transfer kill "$@" ;;
sweep) measure_system "$short_flags" "$@" ;;
scale)
	declare -ri shard_count=$1
	measure_system leasekv "$short_flags" --shards "$shard_count" idle 400000 4000000
	;;
failover) bin/leasekv chaos failover --shards 64 --trials 20 "$@" ;;
*)
	echo "usage: $0 build | build-peers | main | tls | one-shard | overload | compare SYSTEM | sweep SYSTEM RATE... | scale SHARD_COUNT | leader-changes | failover" >&2
	exit 2
	;;
esac
