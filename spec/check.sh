#!/usr/bin/env bash
# Checks the models with Spin: a correct model must have no counterexample in a complete search, and
# each weakened variant must violate the property that is listed for it. It needs spin and gcc.
# With --large, it runs the sizes that take minutes instead.
set -euo pipefail

model_directory="$(cd "$(dirname "$0")" && pwd)"
readonly model_directory max_depth=100000 memory_limit_mib=3000

# The part of a name before the slash is the model.
declare -A sizes=(
  [lease/small]="-DMAX_TERM=2 -DMAX_ROUND=1 -DPROMISE_TICKS=3"
  [lease/two-rounds]="-DMAX_TERM=2 -DMAX_ROUND=2 -DPROMISE_TICKS=3"
  [lease/three-terms]="-DMAX_TERM=3 -DMAX_ROUND=1 -DPROMISE_TICKS=2"
  [adaptive/three-rounds]="-DMAX_ROUND=3 -DMAX_RESTARTS=1"
  [adaptive/two-restarts]="-DMAX_ROUND=2 -DMAX_RESTARTS=2"
  [rollback/small]="-DMAX_TERM=2 -DMAX_INDEX=2"
  [rollback/conflicts]="-DMAX_TERM=3 -DMAX_INDEX=1 -DHAS_COMMIT_INDEXES=true"
  [rollback/two-entry-conflicts]="-DMAX_TERM=2 -DMAX_INDEX=2 -DHAS_COMMIT_INDEXES=true"
  [rollback/restarts]="-DMAX_TERM=3 -DMAX_INDEX=2 -DHAS_ROLLBACK=false"
  [rollback/three-entries]="-DMAX_TERM=2 -DMAX_INDEX=3"
  [rollback/three-terms]="-DMAX_TERM=3 -DMAX_INDEX=2"
  [leaderless/three-terms]="-DMAX_TERM=3"
  [leaderless/restart]="-DMAX_RESTARTS=1"
  [leaderless/wipe]="-DMAX_WIPES=1"
  [leaderless/changes]="-DMAX_CHANGES=2"
  [leaderless/five-nodes]="-DNODE_COUNT=5 -DMAX_TERM=1 -DMAX_INDEX=1 -DMAX_RESTARTS=1"
  [leaderless/five-node-election]="-DNODE_COUNT=5 -DMAX_INDEX=1 -DMAX_RESTARTS=1"
  [leaderless/five-node-changes]="-DNODE_COUNT=5 -DINITIAL_VOTERS=15 -DMAX_TERM=1 -DMAX_CHANGES=2"
  [leaderless/three-entries]="-DMAX_INDEX=3 -DMAX_CHANGES=2"
  [leaderless/restart-and-changes]="-DMAX_RESTARTS=1 -DMAX_CHANGES=2"
)

# Each case is a size, or a size, a macro and the property that the macro violates. The slowest come first.
cases=(
  "lease/three-terms"
  "lease/two-rounds"
  "lease/three-terms RELEASE_IGNORES_TERM servingCount"
  "rollback/small"
  "adaptive/three-rounds"
  "leaderless/restart"
  "leaderless/restart RELAY_KEEPS_TERM keepsCommittedEntries"
  "rollback/conflicts"
  "rollback/restarts"
  "leaderless/wipe"
  "leaderless/three-terms"
  "leaderless/changes"
  "leaderless/five-nodes"
  "lease/small"
  "adaptive/two-restarts"

  "lease/small EXPECT_HANDOVER hasFirstLeaderServed"
  "lease/small LEASE_FROM_ACK servingCount"
  "lease/small NO_DRIFT_MARGIN servingCount"
  "lease/small NO_PAUSE_MARGIN servingCount"
  "lease/small PROMISE_FORGOTTEN servingCount"
  "lease/small LEASE_KEPT_ON_TRANSFER servingCount"
  "lease/small ACK_BEFORE_SYNC servingCount"

  "adaptive/three-rounds EXPECT_SHORTENED_PROMISE isUnreachable"
  "adaptive/three-rounds WINDOW_UNCHECKED isTimedReadCurrent"
  "adaptive/three-rounds DELAYED_APPEND_SHORTENS promiseCoversLease"
  "adaptive/three-rounds NONCE_UNCHECKED promiseCoversLease"
  "adaptive/two-restarts SHORT_PROMISE_STORED promiseCoversLease"
  "adaptive/three-rounds ROUND_KEEPS_OWN_PROMISE promiseCoversLease"
  "adaptive/three-rounds SHORT_PROMISE_STORED promiseCoversLease"

  "rollback/small EXPECT_RECOVERY isUnreachable"
  "rollback/small EXPECT_UNDETECTABLE_LOSS isUnreachable"
  "rollback/small BOOT_RECORD_IGNORED keepsCommittedEntries"
  "rollback/small ACK_BEFORE_BOOT_RECORD keepsCommittedEntries"
  "rollback/small RECOVERY_NOT_STORED keepsCommittedEntries"
  "rollback/small TERM_GAP_OMITTED hasOneLeaderPerTerm"
  "rollback/conflicts APPEND_IGNORES_CONFLICT keepsKnownCommits"
  "rollback/conflicts COPY_IGNORES_CONFLICT keepsKnownCommits"
  "rollback/conflicts CONFLICT_ACKNOWLEDGED acknowledgesOnlyOwnEntries"
  "rollback/small VOTE_BEFORE_ANSWERS keepsCommittedEntries"
  "rollback/small ACK_BEFORE_ANSWERS keepsCommittedEntries"
  "rollback/small BEST_LOG_IGNORED keepsCommittedEntries"
  "rollback/small CHECK_ENDS_ON_APPEND keepsCommittedEntries"
  "rollback/small VOTE_FORGOTTEN hasOneLeaderPerTerm"
  "rollback/small KNOWN_COMMIT_IGNORED keepsCommittedEntries"
  "rollback/small KNOWN_COMMIT_NOT_STORED keepsCommittedEntries"
  "rollback/small ENTRIES_NOT_COPIED keepsCommittedEntries"
  "rollback/small COPY_HIDES_ROLLBACK keepsCommittedEntries"
  "rollback/restarts COPY_IGNORES_PROMISE_TERM recoversOnlyAfterLoss"
  "rollback/small MATCH_IGNORED keepsCommittedEntries"
  "rollback/small RECOVERING_NODE_VOTES keepsCommittedEntries"
  "rollback/small RECOVERING_NODE_COUNTS keepsCommittedEntries"
  "rollback/small RECOVERY_BEFORE_COMMIT keepsCommittedEntries"
  "rollback/small FLOOR_IGNORES_KNOWN_COMMIT holdsAcknowledgedCommits"

  "leaderless/five-nodes EXPECT_READ_WITHOUT_LEADER isUnreachable"
  "leaderless/five-nodes APPLY_BEFORE_CONFIRMATION isQueryReadCurrent"
  "leaderless/five-nodes QUERY_IGNORES_COMMITS isQueryReadCurrent"
  "leaderless/five-nodes QUERY_IGNORES_PENDING isQueryReadCurrent"
  "leaderless/five-nodes EARLIER_QUERY_COUNTS isQueryReadCurrent"
  "leaderless/five-nodes LEASE_IGNORES_PENDING isLeaseReadCurrent"
  "leaderless/restart UNSYNCED_COMMIT_ACK isQueryReadCurrent"
  "leaderless/restart RESTARTED_NODE_ANSWERS isQueryReadCurrent"
  "leaderless/restart FLOOR_FROM_COMMIT isQueryReadCurrent"
  "leaderless/wipe RECOVERING_NODE_ANSWERS isQueryReadCurrent"
  "leaderless/changes CHANGE_BEFORE_CONFIRMATION isQueryReadCurrent"
)

case "$*" in
  "") ;;
  --large)
    cases=(rollback/three-terms rollback/two-entry-conflicts rollback/three-entries leaderless/three-entries leaderless/restart-and-changes
      leaderless/five-node-changes leaderless/five-node-election)
    ;;
  *)
    echo "usage: $0 [--large]" >&2
    exit 2
    ;;
esac

output_directory="$(mktemp -d)"
trap 'rm -rf "$output_directory"' EXIT

# Builds and runs the verifier in the current directory. Arguments: size, [macro, property].
run_verifier() {
  local flags="${sizes[$1]}" optimization=-O2
  if (($# > 1)); then
    flags+=" -D$2 -DONLY_PROPERTY=$3"
    # The other searches take less time than an optimizing compiler.
    [[ $2 == RELEASE_IGNORES_TERM || $2 == RELAY_KEEPS_TERM ]] || optimization=-O0
  fi
  # shellcheck disable=SC2086 # flags is several words.
  spin $flags -a "$model_directory/${1%/*}.pml" &&
    gcc "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR "-DMEMLIM=$memory_limit_mib" -o pan pan.c &&
    ./pan -n -w24 "-m$max_depth"
}

# Succeeds if the log shows a violation of the property, or without one a complete search. The
# verifier exits with 0 in every case. Arguments: [property].
check_log() {
  if (($# > 0)); then
    grep -q "assertion violated.*$1" log
  else
    grep -q 'errors: 0$' log && ! grep -qiE 'too small|not completed|out of memory|MEMLIM|error:' log
  fi
}

# Runs one case, and creates the file "passed" in its directory if it passes. Arguments: size, [macro, property].
check_case() {
  local expected="${3:+violates $3}"
  mkdir -p "$output_directory/$*"
  cd "$output_directory/$*"
  if run_verifier "$@" >log 2>&1 && check_log "${@:3}"; then
    printf 'ok    %-30s %-27s %-34s %s states\n' "$1" "${2:-}" "${expected:-verified}" "$(awk '/states, stored/ {print $1}' log)"
    touch passed
  else
    printf 'FAIL  %s %s, expected: %s\n%s\n' "$1" "${2:-}" "${expected:-verified}" "$(tail -n 40 log)"
  fi
}

for test_case in "${cases[@]}"; do
  while (($(jobs -rp | wc -l) >= $(nproc))); do
    wait -n || true
  done
  # shellcheck disable=SC2086 # A case is several words.
  check_case $test_case &
done
wait

for test_case in "${cases[@]}"; do
  [[ -e "$output_directory/$test_case/passed" ]] || exit 1
done
