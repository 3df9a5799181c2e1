#!/usr/bin/env bash
# Runs the order mix on data that is on disk: three stores with 600 replicas each, tables of 20 times
# --memory that are kept out of the page cache, and reads and updates spread evenly over all orders.
# Prints one line; the full output and the JSON result stay in DIRECTORY. Needs jq and vmtouch.
#
#   scripts/measure-cold.sh DIRECTORY RATE [further flags of "bench flash-sale"]
#
# RATE is in requests/s for each store. The first run loads 17 GB into DIRECTORY, and later runs reuse
# it, so --random-ids needs a directory of its own. A RATE of 0 only loads. The count of disk reads is
# that of the whole device. The variables of run-sale.sh apply, and these:
#
# ORDER_COUNT, NOTE_BYTES  the data (default: 4,700,000 orders with notes of 1,000 bytes)
# CLUSTER_FLAGS            further flags of "cluster start"
set -euo pipefail
directory=$(realpath -m "${1:?expected a directory}") rate=${2:?expected a rate in requests/s for each store}
shift 2
mkdir -p "$directory"
export DATA_DIRECTORY=$directory/data

run_sale() {
	local cluster_flags
	read -r -a cluster_flags <<<"--stores 3 --memory 256MiB ${CLUSTER_FLAGS:-}"
	result=$(mktemp "$directory/result-$rate-XXX")
	"$(dirname "$0")/run-sale.sh" "${cluster_flags[@]}" -- --state "$directory/state" "$@" >"$result" 2>&1 || {
		tail -n 5 "$result" >&2
		exit 1
	}
}

[ -f "$directory/state" ] || run_sale --preload-only --partitions 600 --preload "${ORDER_COUNT:-4700000}" \
	--note-bytes "${NOTE_BYTES:-1000}" "$@"
[ "$rate" -gt 0 ] || exit 0

EVICT_PAGES=1 run_sale --rate $((3 * rate)) --uniform-keys --no-full-scan --output "$directory/result.json" \
	--settle 5s --warmup 10s --before 0s --ramp 0s --hold 30s --hot-share 0 "$@"
mv "$directory/result.json" "$result.json"
jq -j --argjson disk "$(awk '/^disk / { printf "[%d, %d, %d]", $2, $13, $17 }' "$result")" '.summary as $s
	| def worst($name): [$s.gates[] | select(.name == $name) | .worst] | max * 10 | round / 10;
	(.workload | .rate * (.warmup_ns + .before_ns + .ramp_ns + .hold_ns) / 1e9) as $count
	| "\(.workload.rate)/s \(if $s.held then "held" else "missed" end), p99 read \(worst("point-read p99"))"
	+ " write \(worst("write p99")) max \(worst("longest request")) ms; each request \($s.server_cpu_us_per_request | round) us,"
	+ " \($disk[0] / $count * 100 | round / 100) disk reads, \($disk[1] * 1024 / $count | round) KiB read,"
	+ " \($disk[2] * 1024 / $count | round) KiB written;"' "$result.json"
awk '/^stores / { print " tables", $4, "RSS", $9, "MiB" }' "$result"
