#!/usr/bin/env python3
"""Merges the shards of a run of fleet.py, and adds the monitors' samples from the end of its warm-up."""

import argparse
import json
import subprocess
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
from fleet import HOTSPLIT  # noqa: E402


def format_percentiles(values: list[float], scale: float, unit: str) -> str:
    if not values:
        return "no samples"
    values = sorted(values)
    return ", ".join(f"{name} {scale * values[(len(values) - 1) * percent // 100]:.2f} {unit}" for name, percent in (("p50", 50), ("p99", 99), ("max", 100)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds a copy of each machine's output directory")
    parser.add_argument("run", help='the --run of "fleet.py load"')
    options = parser.parse_args()
    merged_path = options.directory / f"{options.run}.json"
    merged_path.unlink(missing_ok=True)
    shard_paths = sorted(options.directory.rglob(f"{options.run}.result.json"))
    exit_code = subprocess.call([HOTSPLIT, "bench", "merge", "--output", merged_path, *shard_paths])
    if not merged_path.exists():
        return exit_code

    result = json.loads(merged_path.read_text())
    load_start_time = datetime.fromisoformat(result["start_time"]).timestamp()
    start_time = load_start_time + result["workload"]["warmup_ns"] / 1e9
    duration = sum(result["workload"][f"{phase}_ns"] for phase in ("before", "ramp", "hold")) / 1e9
    samples = [json.loads(line) for path in options.directory.rglob("samples.jsonl")
               for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]
    # A sample of the CPU time follows its second.
    samples = [sample for sample in samples if start_time < sample["time"] - 0.5 <= start_time + duration]

    def list_values(name: str) -> list:
        return [sample[name] for sample in samples if name in sample]

    cpu_seconds: Counter[str] = sum(map(Counter, list_values("cpu_seconds")), Counter())
    steal_seconds, _ = cpu_seconds.pop("steal", 0), cpu_seconds.pop("monitor", 0)
    request_count = result["summary"]["requests_per_second"] * duration
    print(f"CPU time     {1e6 * cpu_seconds.total() / request_count:.0f} us a request:",
          ", ".join(f"{role} {1e6 * seconds / request_count:.0f}" for role, seconds in sorted(cpu_seconds.items())))
    print(f"steal time   {steal_seconds / max(1, len(list_values('cpu_seconds'))):.1f} CPUs on the mean machine")
    print("round trip  ", format_percentiles(list_values("round_trip_seconds"), 1e3, "ms"))
    print("feed lag    ", format_percentiles(list_values("feed_lag_seconds"), 1, "s"))
    print("unavailable ", [round(sample["time"] - load_start_time) for sample in samples if sample.get("unavailable")], "are the seconds with such partitions")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
