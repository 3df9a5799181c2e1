#!/usr/bin/env python3
"""Appends one machine's samples to samples.jsonl, for fleet-summary.py. "fleet.py monitor" starts it."""

import argparse
import asyncio
import json
import os
import random
import time
from pathlib import Path
from typing import TextIO

ECHO_PORT: int = 7600
PROBE: bytes = bytes(200)
PROBE_INTERVAL_SECONDS: float = 0.02
PROBE_TIMEOUT_SECONDS: float = 1
TICKS_PER_SECOND: int = os.sysconf("SC_CLK_TCK")


def write_sample(output: TextIO, **fields: object) -> None:
    print(json.dumps({"time": time.time(), **fields}), file=output, flush=True)


async def serve_echoes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(len(PROBE)):
        writer.write(data)
    writer.close()


async def sample_round_trips(output: TextIO, peer: str, interval_seconds: float) -> None:
    """Omits the probes that fail, because the peer may be cut off on purpose."""
    while True:
        try:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(peer, ECHO_PORT), PROBE_TIMEOUT_SECONDS)
            while True:
                await asyncio.sleep(random.expovariate(1 / interval_seconds))
                start_time = time.perf_counter()
                writer.write(PROBE)
                await asyncio.wait_for(reader.readexactly(len(PROBE)), PROBE_TIMEOUT_SECONDS)
                write_sample(output, round_trip_seconds=time.perf_counter() - start_time)
        except (OSError, EOFError, asyncio.TimeoutError):
            await asyncio.sleep(1)


def read_cpu_seconds(directory: Path) -> dict[tuple[str, str], float]:
    """Returns the CPU time by role and process id. The role "steal" has the time that the host withheld."""
    seconds = {("steal", ""): int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND}
    for path in directory.glob("*.pid"):
        try:
            pid = path.read_text()
            fields = Path(f"/proc/{int(pid)}/stat").read_text().rpartition(")")[2].split()
        except (OSError, ValueError):
            continue  # The node has ended, or its file is being written.
        seconds[path.stem.partition("-")[0], pid] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return seconds


async def sample_cpu_time(output: TextIO, directory: Path) -> None:
    previous = read_cpu_seconds(directory)
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        current, by_role = read_cpu_seconds(directory), dict[str, float]()
        for (role, pid), seconds in current.items():
            by_role[role] = by_role.get(role, 0) + seconds - previous.get((role, pid), 0)
        write_sample(output, cpu_seconds=by_role)
        previous = current


async def sample_status(output: TextIO, command: list[str]) -> None:
    while True:
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
        if text := (await process.communicate())[0]:
            status = json.loads(text)
            write_sample(output, unavailable=status["unavailable"], feed_lag_seconds=(status["feed"] or {}).get("lag_seconds", 0))
        await asyncio.sleep(1)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--peers", default="")
    parser.add_argument("--status-command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    peers = [peer for peer in options.peers.split(",") if peer]
    with open(options.directory / "samples.jsonl", "a") as output:
        async with await asyncio.start_server(serve_echoes, "0.0.0.0", ECHO_PORT):
            await asyncio.gather(sample_cpu_time(output, options.directory),
                                 *(sample_round_trips(output, peer, PROBE_INTERVAL_SECONDS * len(peers)) for peer in peers),
                                 *([sample_status(output, options.status_command)] if options.status_command else []))


if __name__ == "__main__":
    asyncio.run(main())
