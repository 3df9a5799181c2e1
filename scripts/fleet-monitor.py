#!/usr/bin/env python3
"""Appends one machine's counters to monitor.samples.jsonl, for fleet-summary.py. "fleet.py monitor" and run-sale.sh start it.

In the directory, ROLE-INDEX.pid names a process, and ROLE-INDEX.http the address of its metrics.
A line of a *.phases file whose first word is in MARK_NAMES is recorded with its time.
"""

import argparse
import json
import os
import re
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Callable

TICKS_PER_SECOND: int = os.sysconf("SC_CLK_TCK")
METRICS_TIMEOUT_SECONDS: float = 0.5
MARK_POLL_SECONDS: float = 0.05
MARK_NAMES: set[str] = {"preloading", "preloaded", "checking", "verdict", "loss", "return", "backup-start", "backup-end"}
# Maps a sample's field to the prefix of the metrics that it sums.
COUNTER_METRICS: dict[str, str] = {
    "reads": "hotsplit_store_reads_total",
    "writes": "hotsplit_store_writes_total",
    "refusals": "hotsplit_store_failures_total",
    "bulk_seconds": 'hotsplit_cpu_class_seconds_total{class="bulk"}',
    "background_seconds": 'hotsplit_cpu_class_seconds_total{class="background"}',
    "compaction_seconds": "hotsplit_store_compaction_seconds_total",
    "flushes": "hotsplit_store_flushes_total",
    "stall_seconds": "hotsplit_store_write_stall_seconds_total",
    "table_read_seconds": "hotsplit_store_table_read_seconds_total",
    "snapshots": "hotsplit_store_snapshots_total",
    "failed_attempts": "hotsplit_kv_failed_attempts_total",
    **{f"{kind}_{field}": f'hotsplit_router_statement_duration_seconds_{suffix}{{kind="{kind}",path="cached"}}'
       for kind in ("select", "insert", "update", "commit") for field, suffix in (("seconds", "sum"), ("count", "count"))},
}
GAUGE_METRICS: dict[str, str] = {
    "leaders": "hotsplit_store_leaders",
    "recovering": "hotsplit_store_recovering_replicas",
    "admitted": "hotsplit_store_requests_in_progress",
    "waiting": "hotsplit_store_requests_waiting",
    "resident_bytes": "process_resident_memory_bytes",
}
METRIC_FIELDS: dict[str, str] = {prefix: field for field, prefix in (COUNTER_METRICS | GAUGE_METRICS).items()}
METRIC_PATTERN: re.Pattern[str] = re.compile(rf"\n({'|'.join(map(re.escape, METRIC_FIELDS))})\S* (\S+)")
STORE_STATUS_FIELDS: tuple[str, ...] = ("address", "state", "slow_reason", "leaders")

Counters = dict[str, float]
SampleWriter = Callable[..., None]


def read_machine_counters(data_directory: Path) -> Counters:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    counters = {name: count / TICKS_PER_SECOND for name, count in zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"), ticks)}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    counters |= {"segments": int(values[names.index("OutSegs")]), "retransmissions": int(values[names.index("RetransSegs")])}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, fields = line.partition(":")
        counters[f"packets_{interface.strip()}"] = int(fields.split()[9])  # Sent.
    device = data_directory.stat().st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if disk_path.exists():  # tmpfs has no device.
        disk = list(map(int, disk_path.read_text().split()))
        counters |= {"disk_reads": disk[0], "disk_writes": disk[4], "disk_written_bytes": 512 * disk[6],
                     "disk_write_seconds": disk[7] / 1e3, "disk_busy_seconds": disk[9] / 1e3}
    return counters


def read_process_counters(pid: int) -> Counters:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {"user": int(fields[11]) / TICKS_PER_SECOND, "system": int(fields[12]) / TICKS_PER_SECOND,
            "run_queue": sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9}


def read_metrics(address: str) -> Counters:
    metrics = Counter[str]()
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=METRICS_TIMEOUT_SECONDS) as response:
        for prefix, value in METRIC_PATTERN.findall(response.read().decode()):
            metrics[METRIC_FIELDS[prefix]] += float(value)
    return metrics


def compute_changes(previous: Counters, current: Counters) -> Counters:
    """Updates previous. Returns the gauges and the counters' increases, without zeros."""
    changes = {name: round(value if name in GAUGE_METRICS else value - previous.get(name, value), 3) for name, value in current.items()}
    previous.update(current)
    return {name: int(value) if value % 1 == 0 else value for name, value in changes.items() if value > 0}


def sample_counters(write_sample: SampleWriter, options: argparse.Namespace) -> None:
    machine_counters, process_counters, start_time = Counters(), dict[int, Counters](), time.time()
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        previous_time, start_time, nodes = start_time, time.time(), dict[str, Counters]()
        machine = compute_changes(machine_counters, read_machine_counters(options.data_directory))
        for path in options.directory.glob("*.pid"):
            try:
                pid = int(path.read_text())
                nodes[path.stem] = compute_changes(process_counters.setdefault(pid, {}), read_process_counters(pid))
                # A stopped process would delay the other samples until the timeout.
                if Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "T":
                    nodes[path.stem] |= compute_changes(process_counters[pid], read_metrics(path.with_suffix(".http").read_text().strip()))
            except (OSError, ValueError):
                continue  # The process has ended, is starting, or has no metrics.
        write_sample(time=round(start_time, 2), interval=round(start_time - previous_time, 3), tick=int(start_time / options.interval), machine=machine, nodes=nodes)


def sample_marks(write_sample: SampleWriter, directory: Path) -> None:
    line_counts = {path: len(path.read_text().splitlines()) for path in directory.glob("*.phases")}
    while True:
        time.sleep(MARK_POLL_SECONDS)
        for path in directory.glob("*.phases"):
            lines = path.read_text().split("\n")[:-1]
            for line in lines[line_counts.get(path, 0):]:
                if (name := line.partition(" ")[0]) in MARK_NAMES:
                    write_sample(time=round(time.time(), 2), mark=name)
            line_counts[path] = len(lines)


def sample_status(write_sample: SampleWriter, options: argparse.Namespace) -> None:
    while True:
        if text := subprocess.run(options.status_command, stdout=subprocess.PIPE).stdout:
            status = json.loads(text)
            write_sample(time=round(time.time(), 2), unavailable=status["unavailable"], under_replicated=status["under_replicated"],
                         operator_count=len(status["operators"]), feed_lag_seconds=(status["feed"] or {}).get("lag_seconds", 0),
                         stores=[[store[name] for name in STORE_STATUS_FIELDS] for store in status["stores"]])
        time.sleep(options.interval)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--data-directory", type=Path, required=True, help="selects the disk whose counters are sampled")
    parser.add_argument("--interval", type=float, default=1, help="in seconds")
    parser.add_argument("--status-command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with open(options.directory / "monitor.samples.jsonl", "ab", buffering=0) as output:
        def write_sample(**fields: object) -> None:
            output.write(json.dumps(fields, separators=(",", ":")).encode() + b"\n")

        threading.Thread(target=sample_marks, args=(write_sample, options.directory), daemon=True).start()
        if options.status_command:
            threading.Thread(target=sample_status, args=(write_sample, options), daemon=True).start()
        sample_counters(write_sample, options)


if __name__ == "__main__":
    main()
