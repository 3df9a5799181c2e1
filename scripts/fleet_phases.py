"""Divides a run into phases, and finds when each machine or node finished each of them."""

import math
from dataclasses import dataclass, field
from typing import Callable, Iterator

from fleet_run import Record, Run, Window, get_latency_percentile, get_percentile, sum_histograms

REACTION_SECONDS: float = 5  # Length of the phases that follow a step and a loss.
BALANCED_LOAD_RATIO: float = 1.25
MIN_BACKUP_SHARE: float = 0.005  # Of a CPU.
LATENCY_KINDS: tuple[str, ...] = ("writes", "point_reads", "range_reads")


@dataclass
class Phase:
    name: str
    window: Window
    # Maps a criterion to the seconds after which each machine, node or event met it. The first criterion is the main one.
    finish_seconds: dict[str, dict[str, float]] = field(default_factory=dict)

    def get_window_until_p90(self) -> Window:
        seconds = get_percentile(next(iter(self.finish_seconds.values()), {}).values(), 90)
        return Window(self.window.start, self.window.start + seconds) if 1 <= seconds < math.inf else self.window


def find_last_seconds(series: dict[str, list[Record]], window: Window, is_unfinished: Callable[[str, Record], bool]) -> dict[str, float]:
    """Returns the time of each series' last unfinished sample. It is infinite if that is the last in window."""
    seconds = dict[str, float]()
    for name, all_samples in series.items():
        if samples := window.select_samples(all_samples):
            last_time = max((sample["time"] for sample in samples if is_unfinished(name, sample)), default=window.start)
            seconds[name] = math.inf if last_time == samples[-1]["time"] else last_time - window.start
    return seconds


def find_mark_seconds(run: Run, name: str, window: Window) -> dict[str, float]:
    return {mark["machine"]: mark["time"] - window.start for mark in reversed(window.select_samples(run.marks[name]))}


def find_longest_requests(run: Run, window: Window) -> dict[str, float]:
    return {machine: get_latency_percentile(sum_histograms(run.iterate_seconds(window, [shard]), *LATENCY_KINDS), 100) / 1e3
            for machine, shard in run.shards.items()}


def count_requests(sample: Record) -> float:
    return sample.get("reads", 0) + sample.get("writes", 0)


def find_preload(run: Run) -> Iterator[Phase]:
    if starts := run.list_mark_times("preloading", Window(0, run.start_time)):
        generators = find_mark_seconds(run, "preloaded", Window(starts[0], run.start_time))
        window = Window(starts[0], starts[0] + max(generators.values()))
        yield Phase("preload", window, {"generators": generators, "stores: last write": find_last_activity(run, window, "writes", 0)})


def find_climb(run: Run) -> Phase:
    window = Window(run.climb.start, min(run.climb.end + REACTION_SECONDS, run.load.end))
    stores, loads_by_tick = run.select_nodes("store"), dict[int, list[float]]()
    for samples in stores.values():
        for sample in window.select_samples(samples):
            loads_by_tick.setdefault(sample["tick"], []).append(count_requests(sample))
    limits = {tick: BALANCED_LOAD_RATIO * sum(loads) / len(loads) for tick, loads in loads_by_tick.items()}
    phase = Phase("climb", window, {
        f"stores: within {BALANCED_LOAD_RATIO} of the mean load": find_last_seconds(
            stores, window, lambda _, sample: count_requests(sample) > limits[sample["tick"]]),
        "generators: longest request": find_longest_requests(run, window)})
    for event in window.select_samples(run.events):
        phase.finish_seconds.setdefault(f"events: {event['kind']}", {})[f"event {event['id']}"] = event["time"] - window.start
    return phase


def find_last_activity(run: Run, window: Window, field_name: str, min_rate: float) -> dict[str, float]:
    """Returns the time of each store's last sample in which that counter rose faster than min_rate."""
    return {name: max((sample["time"] for sample in window.select_samples(samples) if sample.get(field_name, 0) > min_rate * sample["interval"]),
                      default=window.start) - window.start for name, samples in run.select_nodes("store").items()}


def find_backup(run: Run) -> Iterator[Phase]:
    for start in run.list_mark_times("backup-start", run.load)[:1]:
        window = Window(start, min(run.list_mark_times("backup-end", Window(start, math.inf)), default=run.load.end))
        yield Phase("backup", window, {"stores: last export": find_last_activity(run, window, "background_seconds", MIN_BACKUP_SHARE)})


def find_failover(run: Run, loss_time: float) -> Phase:
    window = Window(loss_time, loss_time + REACTION_SECONDS)
    gains = dict[str, float]()
    for name, all_samples in run.select_nodes("store").items():
        samples = [sample for sample in Window(loss_time - 1, window.end).select_samples(all_samples) if "leaders" in sample]
        if samples and (gain := samples[-1]["leaders"] - samples[0]["leaders"]) > 0:
            gains[name] = next(sample["time"] for sample in samples if sample["leaders"] - samples[0]["leaders"] >= 0.9 * gain) - loss_time
    return Phase("failover", window, {"stores: lead 90% of their new partitions": gains, "generators: longest request": find_longest_requests(run, window)})


def find_return(run: Run, loss_time: float, return_time: float) -> Phase:
    statuses = Window(return_time, min(run.list_mark_times("loss", Window(return_time, math.inf)), default=math.inf)).select_samples(run.statuses)

    def find_first_seconds(is_finished: Callable[[Record], bool]) -> float:
        return next((status["time"] - return_time for status in statuses if is_finished(status)), math.inf)

    def count_leaders(status: Record, address: str) -> int:
        return next(store[3] for store in status["stores"] if store[0] == address)

    before, after = (Window(0, time).select_samples(run.statuses)[-1] for time in (loss_time - 1, return_time))
    stores = {address: find_first_seconds(lambda status: count_leaders(status, address) >= count_leaders(before, address) / 2)
              for address, state, *_ in after["stores"] if state != "up"}
    partitions = {f"{percent}%": find_first_seconds(lambda status: status["under_replicated"] <= after["under_replicated"] * (100 - percent) / 100)
                  for percent in range(1, 101)}
    window = Window(return_time, min(return_time + partitions["100%"], statuses[-1]["time"]))
    return Phase("return", window, {"hundredths of the partitions: replicated": partitions, "returned stores: lead half as many as before": stores,
                                    "generators: longest request": find_longest_requests(run, window)})


def find_phases(run: Run) -> Iterator[Phase]:
    yield from find_preload(run)
    yield Phase("steady", Window(min(run.measured.start, run.climb.start - 3), run.climb.start))
    yield (climb := find_climb(run))
    later = Window(climb.window.end, run.load.end)
    yield Phase("peak", Window(later.start, min(run.list_mark_times("loss", later) + run.list_mark_times("backup-start", later), default=later.end)))
    yield from find_backup(run)
    for loss_time in run.list_mark_times("loss", run.load)[:1]:
        yield (failover := find_failover(run, loss_time))
        return_times = run.list_mark_times("return", Window(loss_time, run.load.end))[:1]
        yield Phase("outage", Window(failover.window.end, min(return_times, default=run.load.end)))
        yield from (find_return(run, loss_time, return_time) for return_time in return_times)
    if verdicts := find_mark_seconds(run, "verdict", Window(run.load.end, math.inf)):
        yield Phase("final check", Window(run.load.end, run.load.end + max(verdicts.values())), {"generators": verdicts})
