#!/usr/bin/env python3
"""Runs this machine's part of a sale on separate machines of a trusted network. See docs/scale.md.

Each command runs on the machine that it concerns; rehearse-fleet.sh shows their order.
Arguments after "--" go to hotsplit. Nodes and monitors continue in the background.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY: Path = Path(__file__).resolve().parent
HOTSPLIT: str = os.environ.get("HOTSPLIT_BINARY", str(SCRIPT_DIRECTORY.parent / "bin" / "hotsplit"))
FIRST_PORTS: dict[str, int] = {"router": 4000, "controller": 7000, "store": 7100, "feed": 7500}
HTTP_PORT_OFFSET: int = 1000


def format_controller_addresses(options: argparse.Namespace) -> str:
    return ",".join(f"{host}:{FIRST_PORTS['controller']}" for host in options.controllers.split(","))


def start_process(options: argparse.Namespace, name: str, command: list[str]) -> None:
    with open(options.output_directory / f"{name}.log", "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (options.output_directory / f"{name}.pid").write_text(str(process.pid))


def start_nodes(options: argparse.Namespace, extra_arguments: list[str]) -> None:
    for index in range(options.count):
        name, port = f"{options.role}-{index}", FIRST_PORTS[options.role] + index
        http_address = f"127.0.0.1:{port + HTTP_PORT_OFFSET}"
        (options.output_directory / f"{name}.http").write_text(http_address)
        command = [HOTSPLIT, options.role, "--insecure", "--join", format_controller_addresses(options), "--http-listen", http_address]
        if options.role != "feed":
            command += ["--listen", f"0.0.0.0:{port}"]
        if options.role in ("controller", "store"):
            command += ["--advertise", f"{options.host}:{port}", "--data-dir", str(options.data_directory / name)]
        if options.role == "store":
            command += ["--machine", options.host]
        start_process(options, name, command + extra_arguments)


def stop_processes(options: argparse.Namespace, _: list[str]) -> None:
    for path in options.output_directory.glob(f"{options.role}-*.pid"):
        try:
            os.kill(int(path.read_text()), signal.SIGKILL if options.kill else signal.SIGTERM)
        except ProcessLookupError:
            print(f"{path.stem} had already ended", file=sys.stderr)
        path.unlink()


def build_client_command(options: argparse.Namespace, arguments: list[str]) -> list[str]:
    return [HOTSPLIT, *arguments, "--insecure", "--controllers", format_controller_addresses(options)]


def run_client(options: argparse.Namespace, extra_arguments: list[str]) -> None:
    os.execv(HOTSPLIT, build_client_command(options, extra_arguments))


def wait_for_nodes(options: argparse.Namespace, _: list[str]) -> None:
    deadline = time.monotonic() + options.timeout
    while True:
        text = subprocess.run(build_client_command(options, ["status", "--json"]), stdout=subprocess.PIPE).stdout
        status = json.loads(text) if text else {}
        store_count, router_count = sum(store["state"] == "up" for store in status.get("stores") or []), status.get("routers", 0)
        if store_count >= options.stores and router_count >= options.routers:
            return
        if time.monotonic() > deadline:
            sys.exit(f"fleet.py: {store_count} stores and {router_count} routers are up, expected {options.stores} and {options.routers}")
        time.sleep(0.5)


def run_load(options: argparse.Namespace, extra_arguments: list[str]) -> None:
    router_count = len(list(options.output_directory.glob("router-*.pid")))
    if router_count == 0:
        sys.exit(f"fleet.py: {options.output_directory} lists no router; start the routers of this machine first")
    addresses = ",".join(f"127.0.0.1:{FIRST_PORTS['router'] + index}" for index in range(router_count))
    command = [HOTSPLIT, "bench", "flash-sale", "--sql", addresses]
    if "--create-only" not in extra_arguments:
        command += ["--state", str(options.data_directory / "load-state")]
    if options.run:
        command += ["--output", str(options.output_directory / f"{options.run}.result.json")]
    (options.output_directory / "generator-0.pid").write_text(str(os.getpid()))
    with open(options.output_directory / "load.phases", "ab") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
    # A garbage collection stalls the generator for up to 40 ms, which would count as latency.
    os.execve(HOTSPLIT, command + extra_arguments, {"GOGC": "off", "GOMEMLIMIT": "4GiB", **os.environ})


def start_monitor(options: argparse.Namespace, _: list[str]) -> None:
    command = [sys.executable, str(SCRIPT_DIRECTORY / "fleet-monitor.py"), str(options.output_directory), "--data-directory", str(options.data_directory)]
    if options.status:
        command += ["--status-command", *build_client_command(options, ["status", "--json"])]
    start_process(options, "monitor-0", command)
    # In one process, the sampling of counters would delay the probes.
    start_process(options, "monitor-1", [sys.executable, str(SCRIPT_DIRECTORY / "fleet-probe.py"), str(options.output_directory), "--peers", options.peers])


def mark_phase(options: argparse.Namespace, _: list[str]) -> None:
    with open(options.output_directory / "faults.phases", "a") as phases:
        print(options.name, file=phases)


def save_profiles(options: argparse.Namespace, _: list[str]) -> None:
    def save_profile(path: Path) -> None:
        urllib.request.urlretrieve(f"http://{path.read_text()}/debug/pprof/profile?seconds={options.seconds}", path.with_suffix(".pprof"))

    paths = list(options.output_directory.glob("*.http"))
    with ThreadPoolExecutor(len(paths)) as executor:
        list(executor.map(save_profile, paths))


def count_iterations(seconds: float) -> int:
    deadline, iteration_count = time.monotonic() + seconds, 0
    while time.monotonic() < deadline:
        json.loads(json.dumps(list(range(1000))))
        iteration_count += 1
    return iteration_count


def measure_speed(options: argparse.Namespace, _: list[str]) -> None:
    with ProcessPoolExecutor() as executor:
        print(round(sum(executor.map(count_iterations, [options.seconds] * len(os.sched_getaffinity(0)))) / options.seconds))


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="name at which the other machines reach this one")
    parser.add_argument("--controllers", required=True, help="hosts of the controllers, comma-separated, in the same order everywhere")
    parser.add_argument("--data-directory", required=True, type=Path)
    parser.add_argument("--output-directory", required=True, type=Path, help="receives logs, samples and results")
    commands = parser.add_subparsers(required=True)

    speed = commands.add_parser("speed", help="print the iterations a second of a loop on all CPUs, from which to choose --count and --shard-weight")
    speed.add_argument("--seconds", type=float, default=3)
    speed.set_defaults(function=measure_speed)

    start = commands.add_parser("start", help="start nodes, or start them again on their data; stores need -- --zone NAME")
    start.add_argument("role", choices=FIRST_PORTS)
    start.add_argument("--count", type=int, default=1)
    start.set_defaults(function=start_nodes)

    stop = commands.add_parser("stop", help="signal the processes of a role")
    stop.add_argument("role", choices=[*FIRST_PORTS, "monitor"])
    stop.add_argument("--kill", action="store_true", help="send SIGKILL instead of SIGTERM")
    stop.set_defaults(function=stop_processes)

    wait = commands.add_parser("wait", help="wait until the controller lists this many nodes")
    wait.add_argument("--stores", type=int, required=True)
    wait.add_argument("--routers", type=int, required=True)
    wait.add_argument("--timeout", type=float, default=120, help="in seconds")
    wait.set_defaults(function=wait_for_nodes)

    commands.add_parser("client", help="run a command such as -- status, or -- settings --archive LOCATION").set_defaults(function=run_client)

    load = commands.add_parser("load", help='run "bench flash-sale" through the routers of this machine, with its output in load.phases')
    load.add_argument("--run", help="name of the result, for fleet-summary.py")
    load.set_defaults(function=run_load)

    monitor = commands.add_parser("monitor", help="sample the counters of this machine and its nodes, and answer the other monitors")
    monitor.add_argument("--peers", default="", help="hosts whose monitors are timed for the bare round trip, comma-separated")
    monitor.add_argument("--status", action="store_true", help="also sample the feed's lag and the partitions' health; one machine suffices")
    monitor.set_defaults(function=start_monitor)

    mark = commands.add_parser("mark", help="have this machine's monitor record that a phase starts or ends now")
    mark.add_argument("name", choices=["loss", "return", "backup-start", "backup-end"])
    mark.set_defaults(function=mark_phase)

    profile = commands.add_parser("profile", help="save a CPU profile of each node of this machine")
    profile.add_argument("--seconds", type=int, default=5)
    profile.set_defaults(function=save_profiles)
    return parser


def main() -> None:
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = build_parser().parse_args(sys.argv[1:separator_index])
    for directory in (options.data_directory, options.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    options.function(options, sys.argv[separator_index + 1:])


if __name__ == "__main__":
    main()
