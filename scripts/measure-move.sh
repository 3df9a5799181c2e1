#!/usr/bin/env bash
# Moves one large partition off its leader under 20,000 writes/s, with history and the change feed on.
# Prints the move's events, the largest Raft log, and the benchmark's result. Needs jq, mariadb and 12 CPUs.
#
#   [SQL_PORT=9000] [SERVER=bin/hotsplit] scripts/measure-move.sh GIBIBYTES COPY_RATE LOAD_SECONDS
set -euo pipefail
declare -i gibibytes=${1:?expected the size of the partition in GiB} load_seconds=${3:?expected the duration of the load in seconds}
declare copy_rate=${2:?expected a value for --copy-rate}
declare hotsplit=${SERVER:-$(dirname "$0")/../bin/hotsplit}
declare -i sql_port=${SQL_PORT:-9000}
directory=$(mktemp -d)
data=$directory/data
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

run_sql() { mariadb --no-defaults -N -h 127.0.0.1 -P "$sql_port" -u root hotsplit_bench -e "$1"; }

run_benchmark() {
	"$hotsplit" bench flash-sale --dir "$data" --state "$directory/state" --partitions 1 --zipf 0 --hot-share 0 --hot-preload 0 "$@"
}

# Each statement inserts 2 MiB of incompressible rows into the table group of the orders.
load_filler() {
	run_sql 'CREATE TABLE filler (seller_id BIGINT, order_id BIGINT, payload BLOB, PRIMARY KEY (seller_id, order_id))
		PARTITION BY KEY (seller_id, order_id) TABLEGROUP = hotsplit_bench'
	local -i seller
	for ((seller = 1; seller <= 512 * gibibytes; seller++)); do
		echo "INSERT INTO filler WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 512)
			SELECT -$seller, n, CONCAT(RANDOM_BYTES(1024), RANDOM_BYTES(1024), RANDOM_BYTES(1024), RANDOM_BYTES(1024)) FROM numbers;"
	done | mariadb --no-defaults -h 127.0.0.1 -P "$sql_port" -u root hotsplit_bench
}

sample_status() {
	while sleep 5; do
		echo "$(date +%T) largest log $(du -sm "$data"/store-*/log 2>/dev/null | sort -n | tail -n 1 | cut -f 1) MiB"
		"$hotsplit" status --dir "$data" | grep -iE 'feed|copied|behind' || true
	done
}

drain_leader() {
	until grep -qs '^ sec ' "$directory/bench.log"; do sleep 0.1; done
	sleep 20
	run_sql 'SHOW TOPOLOGY FROM orders'
	"$hotsplit" store drain --dir "$data" "$(run_sql 'SHOW TOPOLOGY FROM orders' | cut -f 5)" >/dev/null
	echo "$(date +%T) drained"
}

"$hotsplit" cluster start --dir "$data" --sql-port "$sql_port" --base-port $((sql_port + 50)) --routers 2 --memory 2GiB \
	--auto-split=false --spread-size 0 --max-partition-size 256GiB >"$directory/cluster.log" &
until grep -qs '^connect' "$directory/cluster.log"; do kill -0 $! && sleep 0.1; done
run_benchmark --preload-only >/dev/null
load_filler
"$hotsplit" settings --dir "$data" --archive "$directory/archive" --history-retention 1h >/dev/null
until "$hotsplit" status --dir "$data" | grep -q 'last full backup'; do sleep 1; done
"$hotsplit" store --data-dir "$data/store-3" --listen 127.0.0.1:$((sql_port + 150)) --zone zone-0 --machine store-3 --memory 2GiB \
	--copy-rate "$copy_rate" --join "$(jq -r '[.nodes[] | select(.role == "controller").address] | join(",")' "$data/cluster.json")" \
	--log-file "$data/logs/store-3.log" &
sample_status &
drain_leader &
run_benchmark --rate 22000 --mix place=1200,update=800,read=192,items=4,list=4 --before 0s --ramp 0s --hold "${load_seconds}s" \
	--connections 2048 | tee "$directory/bench.log"
"$hotsplit" events --dir "$data"
"$hotsplit" check --dir "$data"
