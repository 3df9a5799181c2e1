#!/usr/bin/env bash
# Offers one partition more than it can serve, with automatic splitting off.
#
#   scripts/measure-overload.sh RATE [further flags of "bench flash-sale"]
#
# It takes the variables of run-sale.sh, and STORE_CPU_COUNT (default: 1).
set -euo pipefail
rate=${1:?expected a rate in requests/s}
shift
"$(dirname "$0")/run-sale.sh" --routers 2 --cpus-per-store "${STORE_CPU_COUNT:-1}" --auto-split=false -- --rate "$rate" --no-retry \
	--warmup 4s --before 0s --ramp 0s --hold 8s --hot-share 0.95 --zipf 0 --partitions 600 --preload 10000 \
	--hot-preload 5000 --timeout 3s --connections 12000 --no-full-scan "$@"
