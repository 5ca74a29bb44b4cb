#!/usr/bin/env bash
# Runs the same checked load on each system in turn. README.md describes the variables.
set -euo pipefail

if [[ $# -lt 1 || $1 == -* ]]; then
	echo "usage: $0 OUTPUT_DIRECTORY [flags of leasekv bench]" >&2
	exit 2
fi
declare -r output_directory=$1
shift
declare -ra bench_flags=("$@")
declare -r systems=${SYSTEMS:-leasekv valkey-everysec valkey-always etcd}
declare -ri round_count=${ROUNDS:-3} base_port=${BASE_PORT:-7000}
declare -ra shape_flags=(--shards "${SHARDS:-64}" --replicas "${REPLICAS:-5}" --base-port "$base_port")
declare -i server_id=0 failure_count=0

work_directory=$(mktemp -d)
declare -r work_directory data_directory=$work_directory/data

stop_server() {
	if ((server_id)); then
		kill "$server_id" 2>/dev/null || true
		wait "$server_id" || true
		server_id=0
	fi
	rm -rf -- "$data_directory"
}
trap 'stop_server; rm -rf -- "$work_directory"' EXIT

build_programs() (
	cd "$(dirname "${BASH_SOURCE[0]}")"
	export CGO_ENABLED=0
	go build -C .. -o "$work_directory/leasekv" ./cmd/leasekv
	go build -o "$work_directory/peers" .
	go build -o "$work_directory/etcd" go.etcd.io/etcd/server/v3
)

start_server() {
	local -r system=$1 log_file=$2
	local -a command
	case $system in
	leasekv) command=("$work_directory/leasekv" local) ;;
	leasekv-quorum) command=("$work_directory/leasekv" local --read-mode quorum) ;;
	valkey-everysec | valkey-always) command=("$work_directory/peers" valkey --appendfsync "${system#valkey-}") ;;
	etcd) command=("$work_directory/peers" etcd --program "$work_directory/etcd") ;;
	*) echo "SYSTEMS names the unknown system $system" >&2 && exit 2 ;;
	esac
	: >"$log_file"
	taskset -c "${SERVER_CPUS:-8-31}" "${command[@]}" "${shape_flags[@]}" --data-dir "$data_directory" >>"$log_file" 2>&1 &
	server_id=$!
	until grep -q '^ready' "$log_file"; do
		if ! kill -0 "$server_id" 2>/dev/null; then
			echo "$system did not start:" >&2 && cat "$log_file" >&2 && exit 1
		fi
		sleep 0.2
	done
}

run_load() {
	local -r system=$1 result_path=$2
	shift 2
	local -a command=("$work_directory/leasekv" bench --address "127.0.0.1:$base_port")
	if [[ $system == etcd ]]; then
		command=("$work_directory/peers" etcd-bench "${shape_flags[@]}")
	fi
	if "${command[@]}" --json --cpus "${LOAD_CPUS:-0-7}" "${bench_flags[@]}" "$@" >"$result_path.json" 2>"$result_path.log"; then
		echo "$result_path.json: passed"
	else
		echo "$result_path.json: FAILED: $(tail -n 1 "$result_path.log")"
		failure_count+=1
	fi
}

mkdir -p -- "$output_directory"
build_programs
for ((round = 1; round <= round_count; round++)); do
	for system in $systems; do
		start_server "$system" "$output_directory/$system-round$round-server.log"
		if [[ -z ${READ_RATES:-} ]]; then
			run_load "$system" "$output_directory/$system-round$round"
		fi
		for rate in ${READ_RATES:-}; do
			run_load "$system" "$output_directory/$system-round$round-$rate" --read-rate "$rate" --write-rate "$((rate / 16))"
		done
		stop_server
	done
done
((failure_count == 0))
