#!/usr/bin/env bash
# Runs measure-cold.sh for 30 minutes. The size limit of a partition falls to 64 MiB at the start, a sale
# with a 60 s ramp takes the second third, and a backup starts in the middle of the last third.
#
#   scripts/measure-soak.sh DIRECTORY RATE [further flags of "bench flash-sale"]
#
# PHASE_SECONDS  length of a third (default: 600)
set -euo pipefail
phase=${PHASE_SECONDS:-600}
export SETTINGS="--max-partition-size 64MiB" BACKUP_SECOND=$((phase * 5 / 2))
exec "$(dirname "$0")/measure-cold.sh" "${@:1:2}" --hot-share 0.35 \
	--before "${phase}s" --ramp 60s --hold "$((2 * phase - 60))s" --toggle-every "${phase}s" "${@:3}"
