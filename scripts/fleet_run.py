"""Reads the output directories of a run of fleet.py or run-sale.sh."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Iterable, Iterator

Record = dict[str, Any]
Histogram = Counter[int]
SUB_BUCKET_BITS: int = 6  # As in internal/tool/bench/histogram.go.


def read_records(path: Path) -> Iterator[Record]:
    """Omits an incomplete last line."""
    return map(json.loads, path.read_text().split("\n")[:-1])


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def get_bucket_milliseconds(bucket: int) -> float:
    shift = max((bucket >> SUB_BUCKET_BITS) - 1, 0)
    return ((bucket - (shift << SUB_BUCKET_BITS) + 1) << shift) / 1e3


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[int((len(ordered) - 1) * percent / 100 + 0.5)] if ordered else 0


def get_latency_percentile(histogram: Histogram, percent: float) -> float:
    """Returns milliseconds."""
    remaining = histogram.total() * percent / 100
    for bucket in sorted(histogram):
        if (remaining := remaining - histogram[bucket]) <= 0:
            return get_bucket_milliseconds(bucket)
    return 0


def sum_histograms(seconds: Iterable[Record], *kinds: str) -> Histogram:
    """Sums those histograms of the timeline's seconds, over the hot and the other sellers."""
    total = Histogram()
    for second in seconds:
        for traffic in (second, second["hot"], second["other"]):
            for kind in kinds:
                for bucket, count in traffic.get(kind, ()):
                    total[bucket] += count
    return total


def sum_field(seconds: Iterable[Record], *fields: str) -> int:
    return sum(second[sellers][field] for second in seconds for sellers in ("hot", "other") for field in fields)


@dataclass(frozen=True)
class Window:
    start: float
    end: float

    def select_samples(self, samples: Iterable[Record]) -> list[Record]:
        """A sample of counters covers the interval before its time."""
        return [sample for sample in samples if self.start <= sample["time"] - sample.get("interval", 0) / 2 < self.end]

    def average_samples(self, samples: Iterable[Record]) -> Counter[str]:
        """Returns the increase of each counter in a second."""
        total = Counter[str]()
        for sample in self.select_samples(samples):
            total.update(sample)
        return Counter({name: value / total["interval"] for name, value in total.items()})


class Run:
    """Machines are named after their directories, and nodes MACHINE/ROLE-INDEX."""

    def __init__(self, directory: Path, name: str) -> None:
        self.shard_paths = sorted(directory.rglob(f"{name}.result.json"))
        if not self.shard_paths:
            raise FileNotFoundError(f"{directory} holds no {name}.result.json")
        self.shards: dict[str, Record] = {path.parent.name: json.loads(path.read_text()) for path in self.shard_paths}
        first_shard = next(iter(self.shards.values()))
        self.start_time = parse_time(first_shard["start_time"])
        durations = {phase: first_shard["workload"][f"{phase}_ns"] / 1e9 for phase in ("warmup", "before", "ramp", "hold")}
        self.load = Window(self.start_time, self.start_time + sum(durations.values()))
        self.measured = Window(self.start_time + durations["warmup"], self.load.end)
        self.climb = Window(self.measured.start + durations["before"], self.load.end - durations["hold"])
        self.events: list[Record] = [event | {"time": parse_time(event["time"])}
                                     for path in directory.rglob("events.jsonl") for event in read_records(path)]
        self.machines, self.nodes, self.marks, self.round_trips = (defaultdict[str, list[Record]](list) for _ in range(4))
        self.statuses: list[Record] = []
        for path in sorted(directory.rglob("*samples.jsonl")):
            for sample in read_records(path):
                self.add_sample(path.parent.name, sample)

    def add_sample(self, machine: str, sample: Record) -> None:
        if "machine" in sample:
            period = {name: sample[name] for name in ("time", "interval", "tick")}
            self.machines[machine].append(sample["machine"] | period)
            for name, counters in sample["nodes"].items():
                self.nodes[f"{machine}/{name}"].append(counters | period)
        elif "mark" in sample:
            self.marks[sample["mark"]].append(sample | {"machine": machine})
        elif "round_trip_ms" in sample:
            self.round_trips[machine].append(sample)
        else:
            self.statuses.append(sample)

    def select_nodes(self, role: str) -> dict[str, list[Record]]:
        return {name: samples for name, samples in self.nodes.items() if name.partition("/")[2].startswith(role)}

    def list_mark_times(self, name: str, window: Window) -> list[float]:
        return sorted(mark["time"] for mark in window.select_samples(self.marks[name]))

    def iterate_seconds(self, window: Window, shards: Iterable[Record] = ()) -> Iterator[Record]:
        """Yields the timeline's seconds that end in window, of all shards by default."""
        for shard in shards or self.shards.values():
            for index, second in enumerate(shard["timeline"]):
                if window.start < self.start_time + index + 0.99 < window.end:
                    yield second
