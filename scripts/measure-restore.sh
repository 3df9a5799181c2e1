#!/usr/bin/env bash
# Restores a backup into a new local cluster with each binary in turn, and prints the elapsed time and
# the CPU time of the command and of the nodes, until the stores have finished compacting.
set -euo pipefail

if (($# < 2)); then
  echo "usage: [SQL_PORT=4000] [STORES=3] [PARALLELISM=8] $0 BACKUP_DIRECTORY BINARY..." >&2
  exit 2
fi
backup_directory=$1
shift
sql_port=${SQL_PORT:-4000}
directory=$(mktemp -d)
launcher_id=

stop_cluster() {
  if [[ -n $launcher_id ]]; then
    kill "$launcher_id" && wait "$launcher_id" || true
  fi
  launcher_id=
  rm -rf "$directory/cluster"
}
trap 'stop_cluster; rm -rf "$directory"' EXIT

# Prints the CPU time of all nodes in hundredths of a second.
get_node_ticks() {
  jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$directory/cluster/cluster.json" | xargs awk '{ ticks += $14 + $15 } END { print ticks }'
}

for binary in "$@"; do
  "$binary" cluster start --dir "$directory/cluster" --controllers 1 --stores "${STORES:-3}" \
    --sql-port "$sql_port" --base-port $((sql_port + 10)) >"$directory/log" 2>&1 &
  launcher_id=$!
  until [[ -f $directory/cluster/cluster.json ]]; do
    kill -0 "$launcher_id" || { cat "$directory/log" >&2; exit 1; }
    sleep 0.1
  done
  start_ticks=$(get_node_ticks)
  TIMEFORMAT='%R %U %S'
  { time "$binary" restore --parallelism "${PARALLELISM:-8}" --dir "$directory/cluster" "$backup_directory" >"$directory/log" 2>&1; } 2>"$directory/time" ||
    { cat "$directory/log" >&2; exit 1; }
  ticks=$(get_node_ticks)
  while previous_ticks=$ticks && sleep 1 && ticks=$(get_node_ticks) && ((ticks - previous_ticks > 20)); do :; done
  awk -v name="$binary" -v ticks=$((ticks - start_ticks)) \
    '{ printf "%s: %.1f s, %.1f CPU s: command %.1f, nodes %.1f\n", name, $1, $2 + $3 + ticks / 100, $2 + $3, ticks / 100 }' "$directory/time"
  stop_cluster
done
