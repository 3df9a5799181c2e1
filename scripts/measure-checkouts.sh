#!/usr/bin/env bash
# Runs each form of checkout against the server at 127.0.0.1:PORT, with each client count.
#
# Usage: [DURATION=4s] scripts/measure-checkouts.sh PORT CLIENT_COUNT...
set -euo pipefail
cd "$(dirname "$0")/.."
port=$1
shift

for form in decrement cart "cart --other-items 1" for-update; do
	for client_count in "$@"; do
		echo "$form"
		# shellcheck disable=SC2086 # A form may have flags.
		bin/hotsplit bench checkout --sql "127.0.0.1:$port" --duration "${DURATION:-4s}" --clients "$client_count" --form $form
	done
done
