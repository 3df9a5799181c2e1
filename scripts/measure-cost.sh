#!/usr/bin/env bash
# Prints the store CPU time of each kind of request, on the leader and on a follower of one
# partition. The weights in internal/kv/hotspot/load.go come from it. Linux only; needs jq.
#
#   scripts/measure-cost.sh RATE [flags of "bench flash-sale", such as --workload insert]
set -euo pipefail
rate=${1:?expected a rate in requests/s} seconds=6
shift
CPU_TIMES=name "$(dirname "$0")/run-sale.sh" --stores 3 --cpus-per-store 1 --auto-split=false -- \
	--partitions 1 --warmup 0s --before 0s --ramp 0s --hold ${seconds}s --hot-share 0 --hot-preload 0 \
	--preload 50000 --settle 1s --no-full-scan --rate "$rate" "$@" 2>&1 |
	awk -v count=$((rate * seconds)) '/^cpu seconds +store/ { print ($5 + $7) * 1e6 / count }' | sort -rn |
	xargs printf "$rate/s ${*//%/%%}: %.1f us a request on the leader, %.1f and %.1f on the followers\n"
