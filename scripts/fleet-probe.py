#!/usr/bin/env python3
"""Echoes TCP probes, and appends the bare round trips to other machines to probe.samples.jsonl. "fleet.py monitor" starts it."""

import argparse
import asyncio
import json
import random
import time
from pathlib import Path

ECHO_PORT: int = 7600
PROBE: bytes = bytes(200)
PROBE_INTERVAL_SECONDS: float = 0.02
PROBE_TIMEOUT_SECONDS: float = 1


async def serve_echoes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(len(PROBE)):
        writer.write(data)
    writer.close()


async def sample_round_trips(round_trips: list[float], peer: str, interval_seconds: float) -> None:
    """Omits the probes that fail, because the peer may be cut off on purpose."""
    while True:
        try:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(peer, ECHO_PORT), PROBE_TIMEOUT_SECONDS)
            while True:
                await asyncio.sleep(random.expovariate(1 / interval_seconds))
                start_time = time.perf_counter()
                writer.write(PROBE)
                await asyncio.wait_for(reader.readexactly(len(PROBE)), PROBE_TIMEOUT_SECONDS)
                round_trips.append(round(1e3 * (time.perf_counter() - start_time), 1))
        except (OSError, EOFError, asyncio.TimeoutError):
            await asyncio.sleep(1)


async def write_samples(round_trips: list[float], path: Path) -> None:
    with open(path, "a") as output:
        while True:
            await asyncio.sleep(1 - time.time() % 1)
            if round_trips:
                print(json.dumps({"time": round(time.time(), 2), "round_trip_ms": sorted(round_trips)}), file=output, flush=True)
                round_trips.clear()


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--peers", default="")
    options = parser.parse_args()
    peers, round_trips = [peer for peer in options.peers.split(",") if peer], list[float]()
    async with await asyncio.start_server(serve_echoes, "0.0.0.0", ECHO_PORT):
        await asyncio.gather(write_samples(round_trips, options.directory / "probe.samples.jsonl"),
                             *(sample_round_trips(round_trips, peer, PROBE_INTERVAL_SECONDS * len(peers)) for peer in peers))


if __name__ == "__main__":
    asyncio.run(main())
