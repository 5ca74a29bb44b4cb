#!/usr/bin/env bash
# Measures what a machine, a zone, lag or a burst costs at peak load with a deadline of 2 s (docs/results.md).
# Arguments after the group go to leasekv chaos availability, such as --trials 3. Build first with run.sh.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -ra groups=(failures slow-leaders lag steady zones burst clients)
declare -r zone_events=two-machines-killed,two-machines-paused,two-machines-cut,inbound-cut,outbound-cut
declare -ra extra_arguments=("${@:2}")

measure_events() {
	echo "== $*"
	bin/leasekv chaos availability --shards 64 --output "chaos-results/$(date +%Y%m%d-%H%M%S)" "$@" "${extra_arguments[@]}"
}

# Measures through the Go client, and then through the gateways.
measure_both_paths() {
	measure_events "$@"
	measure_events "$@" --gateways
}

measure_group() {
	case $1 in
	failures)
		measure_both_paths --profile fast --events "machine-killed,machine-paused,machine-cut,$zone_events,disk-stalled"
		measure_both_paths --profile default --events "$zone_events"
		;;
	slow-leaders) for profile in fast default; do measure_both_paths --profile "$profile" --events machine-lags,repeated-pauses; done ;;
	lag)
		# The window of one client's connection holds fewer reads than a shard receives in a lagging round trip.
		for profile in fast default; do
			measure_events --profile "$profile" --events all-lag,cut-under-lag --clients 16
			measure_events --profile "$profile" --events all-lag,cut-under-lag --gateways
		done
		;;
	steady) measure_both_paths --profile fast --events no-fault --trials 60 ;;
	zones) measure_both_paths --profile fast --leader-zone z1 --events zones-1ms,zones-30ms ;;
	burst) measure_both_paths --profile fast --events burst ;;
	# One shard has the connections and the load that each of 64 would have. One host lacks the ports for all of them.
	clients) measure_events --profile fast --shards 1 --clients 2000 --events machine-killed,leaders-paused,burst ;;
	all) for group in "${groups[@]}"; do measure_group "$group"; done ;;
	*)
		echo "usage: $0 GROUP [flags], where GROUP is all or one of: ${groups[*]}" >&2
		exit 2
		;;
	esac
}

measure_group "${1:-}"
