#!/usr/bin/env bash
# Runs a sale with fleet.py on this machine, with a network namespace for each machine. Needs root, ip and tc.
#
#   scripts/rehearse-fleet.sh NEW_DIRECTORY [flags of "bench flash-sale"]
#
# STORE_COUNT     stores, each a machine, in three zones (default: 9)
# EXTRAS          any of: feed, reports, backup, stale (one router machine is cut from the controllers),
#                 zone (a zone is cut off at LOSS_SECOND, default 25) (default: all)
# LINK_RATE       limits what each store sends to the routers, such as 2mbit; the stores do not see that queue
set -euo pipefail
if [ $$ -ne 1 ]; then
	exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
declare -r scripts=$(dirname "$0") directory=${1:?expected a new directory}
shift
mkdir "$directory"
declare -r extras=" ${EXTRAS-feed reports backup stale zone} "
declare -ra controller_hosts=(10.9.1.{1..3}) router_hosts=(10.9.3.{1..3}) store_hosts=($(seq -f 10.9.2.%g "${STORE_COUNT:-9}"))
declare -ra all_hosts=("${controller_hosts[@]}" "${store_hosts[@]}" "${router_hosts[@]}")
declare -r admin_host=${router_hosts[0]}
declare -ra load_flags=(--zipf 0 --rate 3000 --warmup 5s --before 0s --ramp 15s --hold 20s --timeout 3s --preload 30000 "$@")
declare -A namespace_pids

has_extra() { [[ $extras == *" $1 "* ]]; }
join_hosts() { local IFS=,; echo "$*"; }
get_zone() { echo "zone-$((${1##*.} % 3))"; }
run_on_host() { nsenter --net --target "${namespace_pids[$1]}" "${@:2}"; }
run_fleet() {
	run_on_host "$1" "$scripts/fleet.py" --host "$1" --controllers "$(join_hosts "${controller_hosts[@]}")" \
		--data-directory "$directory/data/$1" --output-directory "$directory/output/$1" "${@:2}"
}

# Connects a new namespace to this one, which routes between the machines.
add_host() {
	unshare --net sleep infinity &
	namespace_pids[$1]=$!
	until [ "$(readlink "/proc/$!/ns/net")" != "$(readlink /proc/1/ns/net)" ]; do sleep 0.01; done
	ip link add name "to$1" type veth peer name eth0 netns $!
	ip -batch - <<<"address add 10.9.0.1 peer $1 dev to$1"$'\n'"link set to$1 up"
	run_on_host "$1" ip -batch - <<-END
		link set lo up
		address add $1 peer 10.9.0.1 dev eth0
		link set eth0 up
		route add 10.9.0.0/16 via 10.9.0.1
	END
}

limit_link() {
	run_on_host "$1" tc -batch - <<-END
		qdisc add dev eth0 root handle 1: htb
		class add dev eth0 parent 1: classid 1:1 htb rate $LINK_RATE quantum 1514
		filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.3.0/24 match ip sport 7100 0xffff flowid 1:1
	END
}

# Runs one shard of the load on each router machine, and fails if any does.
run_shards() {
	local index pid pids=() report_flags=()
	! has_extra reports || report_flags=(--scan-sessions 1 --report-interval 1s)
	for index in "${!router_hosts[@]}"; do
		run_fleet "${router_hosts[index]}" load --run "$1" -- "${load_flags[@]}" "${report_flags[@]}" --shard "$index/${#router_hosts[@]}" "${@:2}" \
			>"$directory/output/${router_hosts[index]}/$1.log" 2>&1 &
		pids+=($!) report_flags=()
	done
	for pid in "${pids[@]}"; do wait "$pid" || { tail -n 5 "$directory"/output/*/"$1.log" >&2 && return 1; }; done
}

wait_for_second() { until ((EPOCHSECONDS >= start_time + $1)); do sleep 0.1; done; }

# Packets are dropped without an error, as after a loss of power.
cut_zone() {
	wait_for_second "${LOSS_SECOND:-25}"
	run_fleet "$admin_host" mark loss
	local host
	for host in "${controller_hosts[@]}" "${store_hosts[@]}"; do
		[ "$(get_zone "$host")" != zone-1 ] || echo "rule add from $host blackhole"$'\n'"rule add to $host blackhole"
	done | ip -batch -
}

run_backup() {
	wait_for_second 10
	run_fleet "$admin_host" mark backup-start
	run_fleet "$admin_host" client -- backup "$directory/data/backup" >"$directory/output/backup.log" 2>&1
	run_fleet "$admin_host" mark backup-end
}

ip link set lo up
echo 1 >/proc/sys/net/ipv4/ip_forward
for host in "${all_hosts[@]}"; do add_host "$host"; done
for host in "${controller_hosts[@]}"; do run_fleet "$host" start controller -- --auto-split=false; done
for host in "${store_hosts[@]}"; do run_fleet "$host" start store -- --zone "$(get_zone "$host")" --memory 256MiB; done
for host in "${router_hosts[@]}"; do run_fleet "$host" start router --count 4; done
for host in "${controller_hosts[@]}" "${store_hosts[@]}"; do run_fleet "$host" monitor; done
for host in "${router_hosts[@]:1}"; do run_fleet "$host" monitor --peers "$(join_hosts "${store_hosts[@]}")"; done
run_fleet "$admin_host" monitor --status
run_fleet "$admin_host" wait --stores ${#store_hosts[@]} --routers $((4 * ${#router_hosts[@]}))

run_fleet "$admin_host" client -- events --json --follow >"$directory/output/events.jsonl" &
run_fleet "$admin_host" load -- "${load_flags[@]}" --create-only
run_shards preload --preload-only
if has_extra feed; then
	run_fleet "$admin_host" client -- settings --archive "$(realpath "$directory")/data/archive" >/dev/null
	run_fleet "$admin_host" start feed
fi
sleep 8 # The load of the preload decays, and large sellers are spread.
run_fleet "$admin_host" client -- settings --auto-split >/dev/null
[ -z "${LINK_RATE:-}" ] || for host in "${store_hosts[@]}"; do limit_link "$host"; done
! has_extra stale || ip rule add from "${router_hosts[-1]}" to 10.9.1.0/24 blackhole

declare -ri start_time=$((EPOCHSECONDS + 3))
! has_extra zone || cut_zone &
! has_extra backup || run_backup &
run_shards sale --start-at $start_time
sleep 1 # The monitors record the end of the check.
"$scripts/fleet-summary.py" "$directory/output" sale
! has_extra backup || cat "$directory/output/backup.log"
[ -z "${LINK_RATE:-}" ] || for host in "${store_hosts[@]}"; do run_on_host "$host" tc -s class show dev eth0; done |
	awk '$1 == "Sent" { total += $2; count++; if ($2 > max) max = $2 } END { printf "links        sent %d KiB on average, at most %d KiB\n", total / count / 1024, max / 1024 }'
