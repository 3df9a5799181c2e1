#!/usr/bin/env bash
# Offers three stores and a router more load than they can serve, and prints the throughput
# and the CPU time for each request. The generator queues the excess, and every answer is checked.
#
#   scripts/measure-saturation.sh read|insert|mix RATE [further flags of "bench flash-sale"]
#
# RATE should be about 1.3 times the throughput. run-sale.sh describes the environment variables.
set -euo pipefail
cd "$(dirname "$0")/.."
workload=${1:?expected read, insert or mix} rate=${2:?expected a rate in requests/s}
shift 2

# The backlog of a warm-up would add CPU time without counting its requests.
load=(--rate "$rate" --warmup 0s --before 0s --ramp 0s --hold 10s --hot-share 0 --hot-preload 0 --settle 1s --timeout 60s)
[ "$workload" = mix ] || load+=(--workload "$workload")
mkdir -p "${RESULT_DIRECTORY:=.cache/results}"
result=$(mktemp "$RESULT_DIRECTORY/saturated-$workload-XXX")
CPU_TIMES=1 GENERATOR_CPUS=${GENERATOR_CPUS:-8-23} scripts/run-sale.sh -- "${load[@]}" --output "$result.json" "$@" >"$result" 2>&1 || {
	tail -n 5 "$result" >&2
	exit 1
}
read -r throughput seconds < <(jq -r '"\(.summary.requests_per_second) \((.timeline | length) + .overrun_ns / 1e9)"' "$result.json")
awk -v workload="$workload" -v rate="$rate" -v throughput="$throughput" -v seconds="$seconds" '
	BEGIN { scale = 1e6 / (throughput * seconds) }
	/^throughput / { match($0, /[0-9]+ failed/); failures = substr($0, RSTART, RLENGTH) }
	/^cpu seconds / { total += $5 + $7; roles = roles sprintf(", %s %.1f + %.1f", $3, $5 * scale, $7 * scale) }
	END {
		printf "%s %d/s%s, %s, %.1f CPUs busy, %.1f us; user + system%s\n",
			workload, throughput, (throughput > 0.95 * rate ? " (NOT SATURATED)" : ""), failures, total / seconds, total * scale, roles
	}' "$result"
