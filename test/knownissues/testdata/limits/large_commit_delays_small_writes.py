"""Each store receives 40 Mbit/s, and one client inserts 14 MB in one statement. Small writes to another table wait behind that entry and get 1180.

--control inserts the same rows in statements of 1 MB.
"""
import time
from pathlib import Path

from cuts_support import try_sql
from fleet_support import get_finding
from harness import run_main, run_sql
from limits_support import Load, TunedFleet, format_requests, print_timeline, retry_statement

LINK_BYTES_PER_SECOND = 5e6
LARGE_ROW_COUNT = 14
ATTEMPT_COUNT = 3


def reproduce(binary: str, is_control: bool) -> str | None:
    with TunedFleet(binary, store_count=3, has_links=True, store_memory="1GiB") as fleet:
        fleet.create_table("(id INT PRIMARY KEY, value INT) PARTITION BY KEY (id) PARTITIONS 30", (f"({index},0)" for index in range(1000)))
        connection = fleet.connect()
        run_sql(connection, "CREATE TABLE d.documents (seller INT, id INT, body MEDIUMBLOB, PRIMARY KEY (seller, id)) PARTITION BY KEY (seller)")
        for link in fleet.links.values():
            link.request_rate.value = LINK_BYTES_PER_SECOND
        load = Load(fleet, lambda index: (None, f"UPDATE d.t SET value = {index} WHERE id = {index % 1000}"), 100, 3 + 14 * ATTEMPT_COUNT, 400)
        rows_per_statement, errors = 1 if is_control else LARGE_ROW_COUNT, []
        for attempt in range(ATTEMPT_COUNT):
            load.sleep_until(3 + 14 * attempt)
            for start in range(0, LARGE_ROW_COUNT, rows_per_statement):
                values = ",".join(f"({attempt},{index},REPEAT('x',1000000))" for index in range(start, start + rows_per_statement))
                if isinstance(result := try_sql(connection, f"INSERT INTO d.documents VALUES {values}"), str):
                    errors.append(result[:10])
        requests = load.wait_for_requests()
        print_timeline(requests, load.start_time)
        time.sleep(1)
        row_count = retry_statement(connection, "SELECT COUNT(*) FROM d.documents")[0][0]
        death_count = sum(Path(node["log_file"]).read_text().count("live=false") for node in fleet.get_nodes("store"))
        return get_finding(bool(errors) or sum(request.error_code != 0 for request in requests) > 20,
                           f"the inserts got {errors or 'no error'} and stored {row_count} of {LARGE_ROW_COUNT * ATTEMPT_COUNT} rows; "
                           f"peers were declared dead {death_count} times; writes to the other table: {format_requests(requests)}")


run_main(reproduce)
