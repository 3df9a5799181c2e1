#!/usr/bin/env bash
# Runs "hotsplit bench flash-sale" against a temporary cluster, then prints the largest
# store's size on disk and the stores' highest resident memory. Linux only; needs jq.
#
#   scripts/run-sale.sh [flags of "cluster start"] -- [flags of "bench flash-sale"]
#
# SERVER_CPUS, GENERATOR_CPUS  CPU lists (default: 0-7 and 8-15)
# SERVER                       binary of the cluster (default: bin/hotsplit)
# DATA_DIRECTORY               directory of the cluster, which is then kept (default: a temporary one)
# SQL_PORT                     start of 200 free ports (default: 9000)
# SIZE_SPLIT_SECONDS           how long, from the start of the load, partitions are limited to 128 MiB
# MOVE_PARTITIONS=1            keep moving partitions during the load; needs four stores and mariadb
# EVICT_PAGES=1                keep the stores' tables out of the page cache, and print the disk reads; needs vmtouch
# CPU_TIMES=1, CPU_TIMES=name  print each role's, or each node's, user and system seconds during the load
# STEP_SECOND                  second of the load at which a step starts; prints how long the stores took to balance
# BACKUP_SECOND                second of the load at which a backup starts; with --archive, backups to the archive repeat until the end
# ZONE_OUTAGE="FROM TO"        seconds of the load at which the stores of zone-0 fall silent, and start again; needs --zones
# ZONE_SIGNAL=KILL             close their connections instead
# PROFILE_DIRECTORY            receives a 5 s CPU profile of each node, from the load's sixth second
# MONITOR_DIRECTORY            new directory for the samples, events and profiles that fleet-summary.py reads
set -euo pipefail
hotsplit=$(dirname "$0")/../bin/hotsplit
sql_port=${SQL_PORT:-9000}
cluster_flags=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do
	cluster_flags+=("$1")
	shift
done
[ $# -eq 0 ] || shift

directory=$(mktemp -d)
data=${DATA_DIRECTORY:-$directory/data}
manifest=$data/cluster.json
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

list_nodes() { jq -r ".nodes[] | select(.role | test(\"$1\")) | $2" "$manifest"; }

wait_for_load() { until grep -qs '^ sec ' "$directory/bench.log"; do sleep 0.05; done; }

mark_phase() { [ -z "${MONITOR_DIRECTORY:-}" ] || echo "$1" >>"$MONITOR_DIRECTORY/faults.phases"; }

register_process() { [ -z "${MONITOR_DIRECTORY:-}" ] || echo "$2" >"$MONITOR_DIRECTORY/$1.pid"; }

start_monitor() {
	mkdir "$MONITOR_DIRECTORY"
	PROFILE_DIRECTORY=$MONITOR_DIRECTORY
	list_nodes . '"\(.name) \(.pid) \(.http_address)"' | while read -r name pid address; do
		register_process "$name" "$pid"
		echo "$address" >"$MONITOR_DIRECTORY/$name.http"
	done
	touch "$MONITOR_DIRECTORY/load.phases"
	ln -s "$(realpath "$MONITOR_DIRECTORY/load.phases")" "$directory/bench.log"
	taskset -c "${GENERATOR_CPUS:-8-15}" "$(dirname "$0")/fleet-monitor.py" "$MONITOR_DIRECTORY" --data-directory "$data" --interval 0.25 \
		--status-command "$hotsplit" status --dir "$data" --json &
	until [ -s "$MONITOR_DIRECTORY/monitor.samples.jsonl" ]; do sleep 0.1; done
}

enable_splits() {
	wait_for_load
	"$hotsplit" settings --dir "$data" --auto-split >/dev/null
}

force_size_splits() {
	wait_for_load
	sleep 1 # Changes of the settings must not overlap.
	"$hotsplit" settings --dir "$data" --max-partition-size 128MiB >/dev/null
	sleep "$SIZE_SPLIT_SECONDS"
	"$hotsplit" settings --dir "$data" --max-partition-size 1GiB >/dev/null
}

move_partitions() {
	wait_for_load
	local store_count partition store
	store_count=$(list_nodes store .name | wc -l)
	local client=(mariadb --no-defaults -N -h 127.0.0.1 -P "$sql_port" -u root hotsplit_bench -e)
	while true; do
		partition=$("${client[@]}" 'SHOW TOPOLOGY FROM orders' | cut -f 1 | shuf -n 1)
		store=$((RANDOM % store_count + 1))
		"${client[@]}" "ALTER TABLE orders MOVE PARTITIONS $partition TO '$store'" 2>/dev/null || sleep 0.2
	done
}

run_backup() {
	wait_for_load
	sleep "$BACKUP_SECOND"
	if [[ " ${cluster_flags[*]} " == *" --archive"* ]]; then
		until grep -q '^checking' "$directory/bench.log"; do
			date -u +'started at %FT%TZ'
			mark_phase backup-start
			taskset -c "${GENERATOR_CPUS:-8-15}" "$hotsplit" backup --dir "$data" 2>&1 | tail -n 2 || sleep 1
			mark_phase backup-end
		done >"$directory/backup.log"
		return
	fi
	mark_phase backup-start
	taskset -c "${GENERATOR_CPUS:-8-15}" nice -n 19 "$hotsplit" backup --dir "$data" "$directory/backup" >"$directory/backup.log" 2>&1 || true
	mark_phase backup-end
	rm -rf "$directory/backup"
}

interrupt_zone() {
	local from to pids name command
	read -r from to <<<"$ZONE_OUTAGE"
	local selected='.nodes[] | select(.zone == "zone-0")'
	mapfile -t pids < <(jq "$selected | .pid" "$manifest")
	wait_for_load
	sleep "$from"
	kill -"${ZONE_SIGNAL:-STOP}" "${pids[@]}"
	mark_phase loss
	sleep $((to - from))
	kill -KILL "${pids[@]}" 2>/dev/null || true
	sleep 0.5 # The ports and locks are free again.
	trap 'kill $(jobs -p); wait' EXIT
	mark_phase return
	while read -r name command; do
		eval "exec taskset -c ${SERVER_CPUS:-0-7} $command 2>&1" &
		register_process "$name" $!
	done < <(jq -r "$selected"' | "\(.name) \(.command | @sh) >>\(.log_file | @sh)"' "$manifest")
	wait
}

wait_for_compactions() {
	while sleep 2 && [ -n "$(find "$data" -ignore_readdir_race -name '*.sst' -newermt '-2 seconds')" ]; do :; done
}

# The elections after a restart can leave most leaders on one store.
wait_for_even_leaders() {
	for _ in {1..120}; do
		"$hotsplit" status --dir "$data" --json | jq -e '[.stores[].leaders] | max * length > 1.15 * add + 10' >/dev/null || break
		sleep 1
	done
}

evict_pages() {
	until grep -qs '^checking' "$directory/bench.log"; do
		# A compaction may have removed a file.
		taskset -c "${GENERATOR_CPUS:-8-15}" vmtouch -q -e -I '*.sst' "$data" 2>/dev/null || true
		sleep 0.5
	done
}

# Prints the device's reads and their bytes, and the stores' bytes read and written, each times $1.
read_disk_counters() {
	awk -v sign="$1" '{ printf "%.0f %.0f ", sign * $1, sign * $3 * 512 }' "/sys/dev/block/$(stat -c %Hd:%Ld "$data")/stat"
	list_nodes store '"/proc/\(.pid)/io"' | xargs awk -v sign="$1" '{ total[$1] += sign * $2 }
		END { printf "%.0f %.0f\n", total["read_bytes:"], total["write_bytes:"] }'
}

# Writes the time since the step, and the busiest store's load over the mean.
sample_balance() {
	wait_for_load
	local start=$EPOCHREALTIME
	while sleep 0.2 && ! grep -q '^checking' "$directory/bench.log"; do
		"$hotsplit" status --dir "$data" --json | jq -r --argjson start "$start" --argjson step "$STEP_SECOND" '
			[.stores[] | .writes_per_second + .reads_per_second] | "\(now - $start - $step) \(max * length / ([add, 1] | max))"'
	done >"$directory/balance"
}

read_cpu_ticks() {
	list_nodes . '"\(.[$ENV.CPU_TIMES] // .role) \(.pid)"' | while read -r role pid; do
		awk -v role="$role" -v sign="$1" '{ print role, sign * $14, sign * $15 }' "/proc/$pid/stat"
	done
}

# Calls the function $1 with -1 when the load starts, and with 1 when it ends.
sample_counters() {
	wait_for_load
	"$1" -1
	until grep -q '^checking' "$directory/bench.log"; do sleep 0.05; done
	"$1" 1
}

save_profiles() {
	wait_for_load
	sleep 5
	list_nodes 'store|router' '.name + " " + .http_address' | while read -r name address; do
		curl -s -o "$PROFILE_DIRECTORY/$name.pprof" "http://$address/debug/pprof/profile?seconds=5" &
	done
}

taskset -c "${SERVER_CPUS:-0-7}" "${SERVER:-$hotsplit}" cluster start --dir "$data" \
	--sql-port "$sql_port" --base-port $((sql_port + 50)) "${cluster_flags[@]}" >"$directory/cluster.log" &
cluster_pid=$!
until grep -q '^connect' "$directory/cluster.log"; do
	kill -0 "$cluster_pid"
	sleep 0.1
done
[ -z "${DATA_DIRECTORY:-}" ] || { wait_for_compactions && wait_for_even_leaders; }
# The preload must not split the hot seller before its sale.
if [[ " ${cluster_flags[*]} " != *" --auto-split=false "* ]]; then
	"$hotsplit" settings --dir "$data" --auto-split=false >/dev/null
	enable_splits &
fi
[ -z "${MONITOR_DIRECTORY:-}" ] || start_monitor
[ -z "${STEP_SECOND:-}" ] || sample_balance &
[ -z "${SIZE_SPLIT_SECONDS:-}" ] || force_size_splits &
[ -z "${BACKUP_SECOND:-}" ] || run_backup &
[ -z "${ZONE_OUTAGE:-}" ] || interrupt_zone &
[ -z "${MOVE_PARTITIONS:-}" ] || move_partitions &
[ -z "${EVICT_PAGES:-}" ] || evict_pages &
[ -z "${PROFILE_DIRECTORY:-}" ] || save_profiles &
[ -z "${CPU_TIMES:-}" ] || sample_counters read_cpu_ticks >"$directory/ticks" &
sampler_pids=($!)
[ -z "${EVICT_PAGES:-}" ] || sample_counters read_disk_counters >"$directory/disk" &
sampler_pids+=($!)

# A collection stalls the generator for up to 40 ms, which would count as latency.
{
	register_process generator-0 $BASHPID
	GOGC=off GOMEMLIMIT=8GiB exec taskset -c "${GENERATOR_CPUS:-8-15}" "$hotsplit" bench flash-sale --dir "$data" "$@"
} | tee "$directory/bench.log"
[ -z "${MONITOR_DIRECTORY:-}" ] || { sleep 0.5 && "$hotsplit" events --dir "$data" --json --limit 10000 | jq -c '.[]' >"$MONITOR_DIRECTORY/events.jsonl"; }

[ -z "${STEP_SECOND:-}" ] || awk '$1 > 0 && $2 > highest { highest = $2 }
	$2 > 1.25 { balanced = "" } $2 <= 1.25 && balanced == "" { balanced = $1 }
	END { printf "balance      peak %.2f times the mean; within 1.25 %s\n", highest, balanced == "" ? "never" : sprintf("after %.1f s", balanced) }' "$directory/balance"
wait "${sampler_pids[@]}"
[ -z "${EVICT_PAGES:-}" ] || awk '{ for (field = 1; field <= NF; field++) total[field] += $field }
	END { printf "disk         %d reads of %d MiB on the device; the stores read %d MiB and wrote %d MiB\n",
		total[1], total[2] / 2^20, total[3] / 2^20, total[4] / 2^20 }' "$directory/disk"
[ -z "${CPU_TIMES:-}" ] || awk '{ user[$1] += $2; kernel[$1] += $3 }
	END { for (role in user) print "cpu seconds ", role, "user", user[role] / 100, "system", kernel[role] / 100 }' "$directory/ticks" | sort
[ -z "${BACKUP_SECOND:-}" ] || sed 's/^/backup       /' "$directory/backup.log"
disk_mebibytes=$(list_nodes store .data_dir | xargs -I{} find {} -ignore_readdir_race -name '*.sst' -printf '%H %s\n' |
	awk '{ bytes[$1] += $2 } END { for (store in bytes) if (bytes[store] > max) max = bytes[store]; print int(max / 2^20) }')
peak_mebibytes=$(list_nodes store 'select($ENV.ZONE_OUTAGE == null or .zone != "zone-0") | "/proc/\(.pid)/status"' | xargs awk '/^VmHWM/ && $2 > max { max = $2 } END { print int(max / 1024) }')
echo "stores       largest tables $disk_mebibytes MiB, highest resident memory $peak_mebibytes MiB"
