#!/usr/bin/env python3
"""Load orders and their items into hotsplit or MySQL, and time reports on them.

    scripts/measure-reports.py load --port 4000 --orders 1000000
    scripts/measure-reports.py run --port 4000 --pids 101,102

It needs the mariadb client. `run` prints each report's seconds, the CPU seconds of the processes in --pids, and a checksum of the result.
"""

import argparse
import os
import random
import subprocess
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

BATCH_ORDER_COUNT = 2000
LOADER_COUNT = 4
SELLER_COUNT = 1000
STATUSES = ["new", "paid", "shipped", "returned"]
TABLES = [
    "orders (seller_id BIGINT, order_id BIGINT, buyer_id BIGINT NOT NULL, status VARCHAR(10) NOT NULL, total DECIMAL(10,2) NOT NULL,"
    " created_at DATETIME NOT NULL, note VARCHAR(100), PRIMARY KEY (seller_id, order_id))",
    "items (seller_id BIGINT, order_id BIGINT, line INT, product_id BIGINT NOT NULL, quantity INT NOT NULL, price DECIMAL(10,2) NOT NULL,"
    " PRIMARY KEY (seller_id, order_id, line))",
]
REPORTS = {
    "join": "SELECT status, COUNT(*), SUM(price * quantity) FROM orders JOIN items USING (seller_id, order_id) GROUP BY 1 ORDER BY 1",
    "without_items": "SELECT COUNT(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.seller_id = o.seller_id AND i.order_id = o.order_id)",
    "left_join": "SELECT o.order_id FROM orders o LEFT JOIN items i USING (seller_id, order_id) WHERE i.line IS NULL ORDER BY 1",
    "totals": "SELECT seller_id, order_id, SUM(price * quantity) FROM items GROUP BY 1, 2 ORDER BY 1, 2",
    "top_three": "SELECT * FROM (SELECT seller_id, order_id, total, ROW_NUMBER() OVER (PARTITION BY seller_id ORDER BY total DESC, order_id) n"
    " FROM orders) d WHERE n <= 3 ORDER BY 1, 4",
    "export": "SELECT * FROM orders WHERE order_id % 5 < 3 ORDER BY created_at, order_id",
    "remaining": "SELECT SUM(s) FROM (SELECT SUM(total) OVER (ORDER BY order_id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) s FROM orders) d",
    "buyers": "SELECT COUNT(DISTINCT buyer_id, status) FROM orders",
    "hash_join": "SELECT COUNT(*), SUM(total) FROM orders o JOIN items i ON i.product_id = o.order_id",
}


def run_statements(port: int, statements: str) -> bytes:
    command = ["mariadb", "--no-defaults", "--skip-ssl", "--quick", "-N", "-h127.0.0.1", f"-P{port}", "-uroot"]
    return subprocess.run(command, input=statements.encode(), stdout=subprocess.PIPE, check=True).stdout


def load_batch(port: int, first_order_id: int) -> None:
    generator, orders, items = random.Random(first_order_id), [], []
    for order_id in range(first_order_id, first_order_id + BATCH_ORDER_COUNT):
        seller_id = int(SELLER_COUNT * generator.random() ** 3)  # The largest seller has a tenth of the orders.
        orders.append(
            f"({seller_id},{order_id},{generator.randrange(1 << 22)},'{generator.choice(STATUSES)}',{generator.randrange(100000) / 100},"
            f"{time.strftime('%Y%m%d%H%M%S', time.gmtime(1_700_000_000 + generator.randrange(1 << 25)))},'{generator.getrandbits(128):x}')"
        )
        for line in range(0 if generator.random() < 0.01 else generator.randint(1, 3)):
            items.append(f"({seller_id},{order_id},{line},{generator.randrange(1 << 20)},{generator.randint(1, 5)},{generator.randrange(10000) / 100})")
    run_statements(port, f"USE reports; INSERT INTO orders VALUES {','.join(orders)}; INSERT INTO items VALUES {','.join(items)}")


def load_tables(port: int, order_count: int) -> None:
    is_hotsplit = b"hotsplit" in run_statements(port, "SELECT @@version_comment")
    partitioning = " PARTITION BY KEY (seller_id, order_id) TABLEGROUP = reports AUTO_CREATE" if is_hotsplit else ""
    run_statements(port, "CREATE DATABASE reports; USE reports;" + "".join(f"CREATE TABLE {table}{partitioning};" for table in TABLES))
    first_order_ids = range(0, order_count, BATCH_ORDER_COUNT)
    with ProcessPoolExecutor(LOADER_COUNT) as loaders:
        list(loaders.map(load_batch, [port] * len(first_order_ids), first_order_ids))
    if not is_hotsplit:
        run_statements(port, "ANALYZE TABLE reports.orders, reports.items")


def read_cpu_seconds(pids: list[str]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(process[11]) + int(process[12]) for process in fields) / os.sysconf("SC_CLK_TCK")


def run_reports(port: int, pids: list[str], names: list[str], repeat_count: int) -> None:
    for name in names:
        timings, checksums = [], set()
        for _ in range(repeat_count):
            start, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pids)
            try:
                output = run_statements(port, f"USE reports; {REPORTS[name]}")
            except subprocess.CalledProcessError:
                timings.append("failed")
                break
            timings.append(f"{time.monotonic() - start:.2f}/{read_cpu_seconds(pids) - start_cpu_seconds:.1f}")
            checksums.add(f"{zlib.crc32(output):08x}")
        print(name, *timings, *checksums, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["load", "run"])
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--pids", default="")
    parser.add_argument("--reports", default=",".join(REPORTS))
    parser.add_argument("--repeats", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.action == "load":
        load_tables(arguments.port, arguments.orders)
    else:
        run_reports(arguments.port, [pid for pid in arguments.pids.split(",") if pid], arguments.reports.split(","), arguments.repeats)


if __name__ == "__main__":
    main()
