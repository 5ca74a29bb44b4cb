#!/usr/bin/env bash
# Checks lease.pml with Spin: the correct model must have no counterexample in a complete search,
# and each planted defect must have one. It needs spin and gcc.
set -euo pipefail

model="$(cd "$(dirname "$0")" && pwd)/lease.pml"
readonly model max_depth=100000 memory_limit_mib=2000

declare -A sizes=(
  [small]="-DMAX_TERM=2 -DMAX_ROUND=1 -DPROMISE_TICKS=3"
  [two-rounds]="-DMAX_TERM=2 -DMAX_ROUND=2 -DPROMISE_TICKS=3"
  [three-terms]="-DMAX_TERM=3 -DMAX_ROUND=1 -DPROMISE_TICKS=2"
)

# Each case is a size and a macro. The slowest come first.
cases=(
  "three-terms CORRECT"
  "two-rounds CORRECT"
  "three-terms RELEASE_IGNORES_TERM"
  "small CORRECT"
  "small EXPECT_HANDOVER"
  "small LEASE_FROM_ACK"
  "small NO_DRIFT_MARGIN"
  "small NO_PAUSE_MARGIN"
  "small PROMISE_FORGOTTEN"
  "small LEASE_KEPT_ON_TRANSFER"
  "small ACK_BEFORE_SYNC"
)

output_directory="$(mktemp -d)"
trap 'rm -rf "$output_directory"' EXIT

# Builds and runs the verifier in the current directory. Arguments: size, macro.
run_verifier() {
  # shellcheck disable=SC2086 # A size is several flags.
  spin ${sizes[$1]} "-D$2" -a "$model" &&
    gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR "-DMEMLIM=$memory_limit_mib" -o pan pan.c &&
    ./pan -n -w24 "-m$max_depth"
}

# Prints the outcome that the verifier's log shows. The verifier exits with 0 in every case.
classify_log() {
  if grep -q 'assertion violated.*servingCount' "$1"; then
    echo overlap
  elif grep -q 'assertion violated.*hasFirstLeaderServed' "$1"; then
    echo handover
  elif grep -q 'errors: 0$' "$1" && ! grep -qiE 'too small|not completed|out of memory|MEMLIM|error:' "$1"; then
    echo verified
  else
    echo incomplete
  fi
}

# Runs one case, and creates the file "passed" in its directory if it passes. Arguments: size, macro.
check_case() {
  local expected=overlap actual
  case "$2" in
    CORRECT) expected=verified ;;
    EXPECT_HANDOVER) expected=handover ;;
  esac
  mkdir "$output_directory/$1 $2"
  cd "$output_directory/$1 $2"
  if run_verifier "$1" "$2" >log 2>&1; then
    actual="$(classify_log log)"
  else
    actual=error
  fi
  if [[ $actual == "$expected" ]]; then
    printf 'ok    %-12s %-23s %-9s %s states\n' "$1" "$2" "$actual" "$(awk '/states, stored/ {print $1}' log)"
    touch passed
  else
    printf 'FAIL  %s %s: expected %s, actual %s\n%s\n' "$1" "$2" "$expected" "$actual" "$(tail -n 40 log)"
  fi
}

for test_case in "${cases[@]}"; do
  while (($(jobs -rp | wc -l) >= $(nproc))); do
    wait -n || true
  done
  check_case "${test_case% *}" "${test_case#* }" &
done
wait

for test_case in "${cases[@]}"; do
  [[ -e "$output_directory/$test_case/passed" ]] || exit 1
done
