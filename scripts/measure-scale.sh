#!/usr/bin/env bash
# Runs a large cluster as processes on this machine, and prints each role's resource use and the delays of its phases.
# 300 stores need 50 GB of memory, 20 GB of disk and 16,000 threads. See docs/scale.md.
#
#   scripts/measure-scale.sh STORES [PHASES [further flags of test/scale]]
#
# Each store adds four routers and 200 partitions. PHASES is a pattern for the subtests of TestDeployment, such as 'idle|zone'.
set -euo pipefail
cd "$(dirname "$0")/.."
declare -i store_count=${1:?expected the number of stores}
declare phases=${2:-.*}
shift $(($# > 1 ? 2 : 1))
HOTSPLIT_FULL_SIZE=1 exec go test ./test/scale -count 1 -v -timeout 40m -run "^TestDeployment$/^($phases)$" \
	-stores "$store_count" -routers $((4 * store_count)) -partitions $((200 * store_count)) -phase 10s -rate 800 "$@"
