#!/usr/bin/env bash
# Runs measure-cold.sh for 30 minutes. Partitions are limited to 128 MiB in the first third, a sale
# with a 60 s ramp takes the second third, and a backup starts during the last third.
#
#   scripts/measure-soak.sh DIRECTORY RATE [further flags of "bench flash-sale"]
#
# PHASE_SECONDS  length of a third (default: 600)
set -euo pipefail
phase=${PHASE_SECONDS:-600}
export SIZE_SPLIT_SECONDS=$phase BACKUP_SECOND=$((phase * 7 / 3))
exec "$(dirname "$0")/measure-cold.sh" "${@:1:2}" --hot-share 0.35 --no-full-scan=false \
	--before "${phase}s" --ramp 60s --hold "$((2 * phase - 60))s" --toggle-every "${phase}s" "${@:3}"
