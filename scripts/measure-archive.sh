#!/usr/bin/env bash
# Loads orders into a temporary cluster of three one-CPU stores, and times each command of the continuous backup three times.
# Needs jq, mariadb and GNU time.
#
#   [SQL_PORT=9000] [ARCHIVE=LOCATION] scripts/measure-archive.sh ORDER_COUNT
set -euo pipefail
order_count=${1:?expected a number of orders}
hotsplit=${SERVER:-$(dirname "$0")/../bin/hotsplit}
sql_port=${SQL_PORT:-9000}
directory=$(mktemp -d)
archive=${ARCHIVE:-$directory/archive}
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

start_cluster() {
	"$hotsplit" cluster start --dir "$directory/$1" --sql-port "$2" --base-port $(($2 + 20)) --controllers 1 "${@:3}" >"$directory/$1.log" &
	until grep -qs '^connect' "$directory/$1.log"; do kill -0 $! && sleep 0.1; done
}

run_sql() { mariadb --no-defaults -N -h 127.0.0.1 -P "$1" -u root -e "$2"; }

time_command() {
	local output
	output=$(/usr/bin/time -f '%e s, %U s of CPU, %M KiB' "$hotsplit" "${@:2}" 2>&1) || { echo "$output" >&2 && exit 1; }
	echo "$1: $(tail -n 2 <<<"$output" | tac | paste -s -d ' ')"
}

time_restore() {
	time_command "$1" restore --dir "$directory/target" --as-of "$as_of" "$archive"
	run_sql $((sql_port + 200)) 'DROP DATABASE hotsplit_bench'
}

start_cluster source "$sql_port" --cpus-per-store 1 --archive "$archive"
start_cluster target $((sql_port + 200))
"$hotsplit" bench flash-sale --dir "$directory/source" --preload "$order_count" --hot-preload 0 --preload-only --state "$directory/state" >/dev/null
seller=$(run_sql "$sql_port" 'SELECT seller_id FROM hotsplit_bench.orders LIMIT 1')
sleep 3
as_of=$(date -u -d "1 second ago" +%FT%TZ)
time_restore 'restore from changes'
"$hotsplit" status --dir "$directory/source" --json | jq -c '{leaders: [.stores[].leaders]}'
for _ in 1 2 3; do time_command backup backup --dir "$directory/source"; done
sleep 3
as_of=$(date -u -d "1 second ago" +%FT%TZ)
for run in 1 2 3; do
	time_restore restore
	time_command seller restore --dir "$directory/source" --as-of "$as_of" --table hotsplit_bench.orders --value "$seller" --into "seller$run" "$archive"
done
time_command table restore --dir "$directory/source" --as-of "$as_of" --table hotsplit_bench.orders --into copy "$archive"
