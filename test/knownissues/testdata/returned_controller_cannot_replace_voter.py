#!/usr/bin/python3
"""After a crash on the same boot and disk, a majority suffices, except in three listed cases.

One controller is down for longer than the dead timeout. It returns just after a second one has crashed.
Two of three run with their own disks, but none leads until the third returns or is forgotten.
--control restarts the first one before the dead timeout.
"""
import time

from harness import Cluster, run_main, wait_until
from storage_support import try_sql

RECOVERY_TIMEOUT = 30


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, stores=3, flags=["--memory", "256MiB"]) as cluster:
        returning, crashed, _ = cluster.get_nodes("controller")
        connection = cluster.connect(read_timeout=10)
        time.sleep(3)
        cluster.stop_node(returning)
        time.sleep(10 if is_control else 45)
        cluster.stop_node(crashed)
        cluster.start_node(returning)
        try:
            wait_until(lambda: try_sql(connection, "CREATE DATABASE IF NOT EXISTS shop") is None, RECOVERY_TIMEOUT)
        except TimeoutError:
            return f"two of three controllers have run for {RECOVERY_TIMEOUT} s, and DDL still fails"
        return None


if __name__ == "__main__":
    run_main(reproduce)
