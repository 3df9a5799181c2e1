#!/usr/bin/env python3
"""Shows where the time of a run of fleet.py or run-sale.sh went, phase by phase. The exit status is that of "bench merge"."""

import argparse
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Iterable

sys.dont_write_bytecode = True
from fleet import HOTSPLIT  # noqa: E402
from fleet_phases import Phase, count_requests, find_phases  # noqa: E402
from fleet_profiles import classify_profiles  # noqa: E402
from fleet_run import Run, Window, get_latency_percentile, get_percentile, sum_field, sum_histograms  # noqa: E402

ROLES: tuple[str, ...] = ("store", "router", "controller", "feed", "generator", "monitor", "tunnel")
BUSY_FIELDS: tuple[str, ...] = ("user", "nice", "system", "irq", "softirq")
LAST_FINISHER_COUNT: int = 3


def print_row(label: str, text: str) -> None:
    print(f"  {label:<12} {text}")


def format_percentiles(values: Iterable[float], percents: tuple[int, ...] = (50, 90, 100), digits: int = 2) -> str:
    values = list(values)
    return "/".join(f"{get_percentile(values, percent):.{digits}f}" for percent in percents)


def estimate_rate(run: Run, window: Window) -> float:
    """Returns the answers a second. A generator without a result counts as the mean of the others."""
    seconds = list(run.iterate_seconds(window))
    generator_count = sum(bool(window.select_samples(samples)) for samples in run.select_nodes("generator").values())
    return sum_field(seconds, "acknowledged_writes", "acknowledged_reads") * generator_count / max(len(seconds), 1)


def print_requests(run: Run, window: Window) -> None:
    seconds = list(run.iterate_seconds(window))
    if not seconds:
        return
    latencies = {kind: sum_histograms(seconds, kind) for kind in ("point_reads", "writes", "range_reads", "dispatch_lag")}
    print_row("p50/p99/max", "; ".join(f"{kind} " + "/".join(f"{get_latency_percentile(histogram, percent):.1f}" for percent in (50, 99, 100))
                                       for kind, histogram in latencies.items()) + " ms")
    failure_count = sum_field(seconds, "failures")
    failed_share = failure_count / max(sum_field(seconds, "acknowledged_writes", "acknowledged_reads", "failures"), 1)
    print_row("requests", f"{estimate_rate(run, window):.0f}/s; in the {len(run.shards)} shards with a result, "
              f"{failure_count} failed ({failed_share:.3%}), {sum_field(seconds, 'retries')} retries")
    if round_trips := [value for samples in run.round_trips.values() for sample in window.select_samples(samples) for value in sample["round_trip_ms"]]:
        print_row("round trip", f"p50/p99 {format_percentiles(round_trips, (50, 99), 1)} ms")


def print_nodes(run: Run, role: str, window: Window) -> None:
    nodes = [rates for samples in run.select_nodes(role).values() if (rates := window.average_samples(samples))]
    if not nodes:
        return
    total: Counter[str] = sum(nodes, Counter())
    text = (f"{len(nodes)}: CPUs p50/p90/max {format_percentiles(rates['user'] + rates['system'] for rates in nodes)}; mean " +
            ", ".join(f"{name} {total[name] / len(nodes):.2f}" for name in ("user", "system", "run_queue", "bulk_seconds", "background_seconds",
                                                                           "compaction_seconds", "stall_seconds", "table_read_seconds") if total[name]))
    if rate := estimate_rate(run, window):
        text += f"; {1e6 * (total['user'] + total['system']) / rate:.0f} us a request"
    if role == "store":
        text += f"; requests/s {format_percentiles(map(count_requests, nodes), digits=0)}"
    text += "".join(f"; {kind} {1e3 * total[f'{kind}_seconds'] / total[f'{kind}_count']:.2f} ms"
                    for kind in ("select", "insert", "update", "commit") if total[f"{kind}_count"])
    print_row(f"{role}s", text)


def print_machines(run: Run, role: str, window: Window) -> None:
    names = {name.partition("/")[0] for name in run.select_nodes(role)}
    machines = [rates for name in names if (rates := window.average_samples(run.machines[name]))]
    if not machines:
        return
    total: Counter[str] = sum(machines, Counter())
    print_row("", f"their {len(machines)} machines: busy CPUs {format_percentiles(sum(rates[name] for name in BUSY_FIELDS) for rates in machines)}, "
              f"steal {format_percentiles(rates['steal'] for rates in machines)}; mean " +
              ", ".join(f"{name} {total[name] / len(machines):.2f}" for name in ("idle", "iowait", "steal", "disk_busy_seconds")) +
              "; a second: " + "".join(f"{count / len(machines):.0f} {name}, " for name, count in sorted(total.items()) if name.startswith("packets_")) +
              f"{total['segments'] / len(machines):.0f} segments, {total['retransmissions'] / len(machines):.0f} resent, "
              f"{total['disk_writes'] / len(machines):.0f} disk writes of {1e3 * total['disk_write_seconds'] / max(total['disk_writes'], 1):.2f} ms, "
              f"{total['disk_written_bytes'] / len(machines) / 2**20:.0f} MiB")


def describe_finisher(run: Run, name: str, window: Window) -> str:
    machine, node = window.average_samples(run.machines.get(name.partition("/")[0], [])), window.average_samples(run.nodes.get(name, []))
    details = [f"{node['user'] + node['system']:.2f} CPUs, {count_requests(node):.0f} requests/s"] if node else []
    details += [f"machine busy {sum(machine[field] for field in BUSY_FIELDS):.1f}, steal {machine['steal']:.1f}"] if machine else []
    return f"{name} ({'; '.join(details)})" if details else name


def print_phase(run: Run, phase: Phase) -> None:
    print(f"\n{phase.name}: {phase.window.end - phase.window.start:.1f} s from second {phase.window.start - run.start_time:.1f}")
    for criterion, seconds in phase.finish_seconds.items():
        print_row("finished", f"{len(seconds)} {criterion}: first/50%/90%/last {format_percentiles(seconds.values(), (0, 50, 90, 100))} s")
        if len(seconds) > 1 and criterion.startswith(("stores", "generators")):
            print_row("  last", ", ".join(describe_finisher(run, name, phase.window) for name in sorted(seconds, key=seconds.__getitem__)[-LAST_FINISHER_COUNT:]))
    print_requests(run, phase.window)
    for role in ROLES:
        print_nodes(run, role, phase.get_window_until_p90())
        if role == "store" or role == "router" and len(run.machines) > 1:
            print_machines(run, role, phase.get_window_until_p90())
    if statuses := phase.window.select_samples(run.statuses):
        print_row("at most", ", ".join(f"{name} {max(status[name] for status in statuses):g}" for name in ("feed_lag_seconds", "unavailable", "operator_count")) +
                  f", slow stores {max(sum(bool(store[2]) for store in status['stores']) for status in statuses)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds a copy of each machine's output directory")
    parser.add_argument("run", help='the --run of "fleet.py load"')
    options = parser.parse_args()
    run = Run(options.directory, options.run)
    exit_code = subprocess.call([HOTSPLIT, "bench", "merge", *run.shard_paths])
    for phase in [*find_phases(run), Phase("all after the warm-up", run.measured)]:
        if phase.window.end > phase.window.start:
            print_phase(run, phase)
    for role in ROLES:
        if paths := [path for path in options.directory.rglob(f"{role}-*.pprof") if path.stat().st_size > 0]:
            seconds = classify_profiles(paths)
            print(f"\nprofiles of {len(paths)} {role}s:", ", ".join(f"{name} {value / seconds.total():.0%}" for name, value in seconds.most_common()))
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
