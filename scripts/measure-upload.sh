#!/usr/bin/env bash
# Loads random rows of 1 KiB into a temporary cluster of three one-CPU stores, and prints each store's upload rate
# in three full backups to each archive. The caller deletes the archives. Needs jq and mariadb.
#
#   [SQL_PORT=9000] [CLUSTER_FLAGS=...] scripts/measure-upload.sh MEBIBYTES ARCHIVE...
set -euo pipefail
size_mebibytes=${1:?expected the size of the rows in MiB}
hotsplit=${SERVER:-$(dirname "$0")/../bin/hotsplit}
sql_port=${SQL_PORT:-9000}
read -r -a cluster_flags <<<"${CLUSTER_FLAGS:-}"
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

run_sql() { mariadb --no-defaults -N -h 127.0.0.1 -P "$sql_port" -u root "$@"; }

# Prints the bytes that each store has written to files and sockets, and its CPU time in hundredths of a second.
read_store_counters() {
	for pid in $store_pids; do
		echo "$(awk '/^wchar/ { print $2 }' "/proc/$pid/io") $(awk '{ print $14 + $15 }' "/proc/$pid/stat")"
	done
}

get_store_ticks() { read_store_counters | awk '{ ticks += $2 } END { print ticks }'; }

"$hotsplit" cluster start --dir "$directory/cluster" --sql-port "$sql_port" --base-port $((sql_port + 20)) \
	--controllers 1 --cpus-per-store 1 --auto-split=false "${cluster_flags[@]}" >"$directory/log" &
until grep -qs '^connect' "$directory/log"; do kill -0 $! && sleep 0.1; done
store_pids=$(jq -r '.nodes[] | select(.name | startswith("store")) | .pid' "$directory/cluster/cluster.json")

run_sql -e "CREATE DATABASE upload; USE upload;
	CREATE TABLE sequence (id INT PRIMARY KEY); INSERT INTO sequence VALUES $(seq -s , -f '(%g)' 0 1023);
	CREATE TABLE files (batch INT, id INT, content VARBINARY(1024), PRIMARY KEY (batch, id)) PARTITION BY KEY (batch) PARTITIONS 12"
seq -f 'INSERT INTO files SELECT %g, id, RANDOM_BYTES(1024) FROM sequence;' "$size_mebibytes" >"$directory/inserts"
loader_pids=()
for index in 1 2 3 4; do
	split -n "r/$index/4" "$directory/inserts" | run_sql upload &
	loader_pids+=($!)
done
for pid in "${loader_pids[@]}"; do wait "$pid"; done
# Compactions have ended when the stores use less than 0.2 CPUs.
ticks=$(get_store_ticks)
while previous_ticks=$ticks && sleep 1 && ticks=$(get_store_ticks) && ((ticks - previous_ticks > 20)); do :; done
echo "loaded after $SECONDS s"

for archive in "${@:2}"; do
	"$hotsplit" settings --dir "$directory/cluster" --archive "$archive" >/dev/null
	until [[ $("$hotsplit" status --dir "$directory/cluster") == *'restorable from'* ]]; do sleep 0.2; done
	for _ in 1 2 3; do
		counters=$(read_store_counters)
		start_time=$EPOCHREALTIME
		echo "$archive: $("$hotsplit" backup --dir "$directory/cluster" | tail -n 1)"
		paste <(echo "$counters") <(read_store_counters) | awk -v start="$start_time" -v end="$EPOCHREALTIME" \
			'{ printf "  %.0f MB in %.2f s: %.0f MB/s, %.2f CPU s\n", ($3 - $1) / 1e6, end - start, ($3 - $1) / 1e6 / (end - start), ($4 - $2) / 100 }'
	done
	"$hotsplit" settings --dir "$directory/cluster" --archive '' >/dev/null
done
