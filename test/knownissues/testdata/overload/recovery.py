#!/usr/bin/python3
"""Three stores of one CPU each serve 70% of their capacity in writes of 50 rows, and meet one trigger after another.

Expected: from 10 s after the end of each trigger, no request fails and the median latency has at most doubled. This is the short form of the
simulation's TestRecoveryAtTheLimits. --control leaves the triggers out.
"""
import os
import random
import time
from typing import Callable

import pymysql

from fleet_support import get_finding
from harness import run_main, run_sql
from limits_support import Load, TunedFleet, format_requests, get_quantile, pause_nodes, select_requests, start_host_noise

ROWS = ",".join(f"(@,{row},{row},'')" for row in range(50))
UTILIZATION = 0.7
TRIGGER_DURATION, RECOVERY_LIMIT, MEASURED_DURATION = 3, 10, 3
# A trigger must end by then.
MAX_TRIGGER_DURATION = 6


def build_write(_: int) -> tuple[None, str]:
    return None, "REPLACE INTO d.t VALUES " + ROWS.replace("@", str(random.randrange(2000)))


def list_triggers(fleet: TunedFleet, rate: float, cpus: list[int]) -> dict[str, Callable[[], object]]:
    """Each trigger returns once it has ended."""
    stores = fleet.get_nodes("store")

    def restart_store() -> None:
        fleet.stop_nodes(stores[:1])
        time.sleep(TRIGGER_DURATION)
        fleet.start_nodes(stores[:1], is_reboot=True)

    def write_largest_statement() -> None:
        try:
            run_sql(fleet.connect(read_timeout=30), "REPLACE INTO d.t VALUES " + ",".join(f"(-1,{row},0,REPEAT('x',1000))" for row in range(14000)))
        except pymysql.MySQLError as error:
            if error.args[0] not in (1180, 1213):
                raise

    return {
        "burst": lambda: Load(fleet, build_write, 2 * rate, TRIGGER_DURATION, 1000, cpus=cpus).wait_for_requests(),
        "noise": lambda: [thread.join() for thread in start_host_noise(stores, TRIGGER_DURATION, 0.4, 0.6)],
        "pause": lambda: pause_nodes(stores[1:2], TRIGGER_DURATION),
        "restart": restart_store,
        "statement": write_largest_statement,
    }


def reproduce(binary: str, is_control: bool) -> str | None:
    cpus = sorted(os.sched_getaffinity(0), reverse=True)
    flags = {f"store-{index}": ["--cpus", str(cpus[index])] for index in range(3)} | {"router": ["--cpus", ",".join(map(str, cpus[3:]))]}
    with TunedFleet(binary, store_count=3, router_count=2, store_memory="1GiB", flags=flags) as fleet:
        fleet.create_table("(seller INT, id INT, value INT, note TEXT, PRIMARY KEY (seller, id), KEY (seller, value)) PARTITION BY KEY (seller) PARTITIONS 48")
        load = Load(fleet, build_write, None, 10, 32, cpus=cpus[3:])
        rate = UTILIZATION * len(select_requests(load.wait_for_requests(), load.start_time + 5, load.start_time + 10)) / 5
        has_problem, figures = False, [f"{rate:.0f} writes/s"]
        for name, run_trigger in list_triggers(fleet, rate, cpus[3:]).items():
            load = Load(fleet, build_write, rate, 1 + 2 * MEASURED_DURATION + MAX_TRIGGER_DURATION + RECOVERY_LIMIT, 1000, cpus=cpus[3:])
            load.sleep_until(1 + MEASURED_DURATION)
            start_time = time.time()
            if not is_control:
                run_trigger()
            recovery_time = min(time.time(), start_time + MAX_TRIGGER_DURATION) + RECOVERY_LIMIT
            requests = load.wait_for_requests()
            earlier, later = (select_requests(requests, second, second + MEASURED_DURATION) for second in (start_time - MEASURED_DURATION, recovery_time))
            earlier_median, median = (get_quantile((request.duration for request in period), 0.5) for period in (earlier, later))
            has_problem |= any(request.error_code for request in later) or median > 2 * earlier_median
            figures.append(f"{name}: median {earlier_median} s before, {sum(request.error_code != 0 for request in requests)} failures, then {format_requests(later)}")
        return get_finding(has_problem, "; ".join(figures))


run_main(reproduce)
