#!/usr/bin/env bash
# Runs one scenario of docs/performance.md on a temporary cluster and prints one line.
# The full output and the JSON result stay in $RESULT_DIRECTORY (default: .cache/results).
#
#   scripts/measure.sh SCENARIO RATE [further flags of "bench flash-sale"]
#
# The scenarios with 12 stores use CPUs 0-31 by default; the others use those of run-sale.sh.
# CLUSTER_FLAGS holds further flags of "cluster start", such as "--spread-size 0".
# With MONITOR_DIRECTORY, it also prints where the time went; see run-sale.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
scenario=${1:?expected a scenario} rate=${2:?expected a rate in requests/s}
shift 2

cluster=()
load=(--warmup 3s --before 0s --ramp 0s --hold 10s --hot-share 0 --hot-preload 0)
use_twelve_stores() {
	export SERVER_CPUS=${SERVER_CPUS:-10-31} GENERATOR_CPUS=${GENERATOR_CPUS:-0-9}
	cluster=(--stores 12 --routers 4 --cpus-per-store 1)
	load=(--warmup 5s --before 0s --ramp 15s --hold 10s --hot-preload 200000 --settle 2s "$@")
}
use_step() {
	export STEP_SECOND=5
	use_twelve_stores --ramp 1s --hold 15s "$@"
}
# A 1 s step over uniform traffic, with a short check of the data.
use_short_step() {
	use_twelve_stores --warmup 3s --ramp 1s --hold 9s --zipf 0 --no-full-scan --timeout 3s "$@"
}
use_large_data() {
	export MOVE_PARTITIONS=1
	cluster=(--stores 4 --memory 256MiB --max-partition-size 256MiB)
	load+=(--hold 20s --zipf 0 --note-bytes 2048 --preload "$1" --read-ratio 0.8)
}
case $scenario in
sale) use_twelve_stores ;;
reports) use_twelve_stores --scan-sessions 16 --dump-sessions 1 --report-interval 1s ;;
no-split) use_twelve_stores && cluster+=(--auto-split=false --spread-size 0) ;;
uniform) use_twelve_stores --hot-share 0 --zipf 0 --hot-preload 0 --preload 400000 ;;
step) use_step ;;
zone) use_step --hold 55s && cluster+=(--zones 3) && export ZONE_OUTAGE=${ZONE_OUTAGE:-15 40} ;;
small-seller) use_step --hot-preload 1000 ;;
large-seller) use_step --hot-preload 450000 --note-bytes 2000 ;;
flat) use_short_step --hot-share 0 --hot-preload 0 ;;
step-1mib) use_short_step --hot-preload 4000 ;;
step-15mib) use_short_step --hot-preload 60000 ;;
step-60mib) use_short_step --hot-preload 240000 ;;
step-1gib) use_short_step --hot-preload 4200000 ;;
fivefold) use_short_step --surge 5 ;;
eight-warm) use_short_step --hot-sellers 8 --hot-preload 25000 ;;
fast-changing) use_short_step --change-every 3s --hot-preload 50000 ;;
step-rebalance) use_short_step && export MOVE_PARTITIONS=1 ;;
several) use_twelve_stores --hot-sellers 4 --hot-preload 50000 ;;
changing) use_twelve_stores --ramp 5s --hold 20s --change-every 8s ;;
read-hot) use_twelve_stores --read-hot ;;
string-keys) use_twelve_stores --string-keys ;;
wide-rows) use_twelve_stores --note-bytes 4096 --preload 50000 --hot-preload 20000 ;;
text) use_twelve_stores --text ;;
rebalance) use_twelve_stores && export MOVE_PARTITIONS=1 ;;
sparse) use_twelve_stores "${load[@]}" --zipf 0 --partitions 256 --workload insert ;;
mix) ;;
read-mostly) load+=(--read-ratio 0.8) ;;
many-routers) cluster=(--stores 6 --routers 48) ;;
hot-row) load+=(--workload hot-row --preload 10000) ;;
data-5x) use_large_data 800000 ;;
data-10x) use_large_data 1600000 ;;
*)
	echo "measure.sh: unknown scenario $scenario; the script lists them" >&2
	exit 2
	;;
esac

mkdir -p "${RESULT_DIRECTORY:=.cache/results}"
result=$(mktemp "$RESULT_DIRECTORY/$scenario-$rate-XXX")
read -ra cluster_flags <<<"${CLUSTER_FLAGS:-}"
scripts/run-sale.sh "${cluster[@]}" "${cluster_flags[@]}" -- "${load[@]}" --rate "$rate" --output "$result.json" "$@" >"$result" 2>&1 || {
	tail -n 5 "$result" >&2
	exit 1
}
jq -j --arg scenario "$scenario" '.summary as $s
	| def worst($name): [$s.gates[] | select(.name == $name) | .worst] | max * 10 | round / 10;
	"\($scenario) \(.workload.rate)/s \(if $s.held then "held" else "missed" end), \($s.writes_per_second | round) writes/s,"
	+ " p99 read \(worst("point-read p99")) write \(worst("write p99")) max \(worst("longest request")) ms,"
	+ ($s.server_cpu_us_per_request | if . then " \(round) us, " else " " end)
	+ (.reports // {} | to_entries | map("\([.value.latency[][1]] | add // 0) \(.key)s with \(.value.failures) failed, ") | add // "")
	+ (.events | map(.kind) - ["settings"] | group_by(.) | map("\(length) \(.[0]), ") | add // "")
	+ "\(.spread_after.partitions) hot parts,"' "$result.json"
awk '/^balance / { $1 = ""; printf "%s,", $0 } /^stores / { print " tables", $4, "RSS", $9, "MiB" }' "$result"
if [ -n "${MONITOR_DIRECTORY:-}" ]; then
	cp "$result.json" "$MONITOR_DIRECTORY/$scenario.result.json"
	scripts/fleet-summary.py "$MONITOR_DIRECTORY" "$scenario"
fi
