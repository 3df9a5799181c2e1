"""Retries a transaction after error 1213 without a ROLLBACK, and prints the outcome of each attempt."""
import sys

import MySQLdb


def connect(autocommit: bool) -> MySQLdb.Connection:
    return MySQLdb.connect(host=sys.argv[1], port=int(sys.argv[2]), user="root", database="shop", autocommit=autocommit)


def run_attempt(connection: MySQLdb.Connection, entry_id: int, has_conflict: bool) -> str:
    cursor = connection.cursor()
    try:
        if connection.get_autocommit():
            connection.begin()
        cursor.execute("INSERT INTO entries VALUES (%s)", (entry_id,))
        cursor.execute("SELECT total FROM counters WHERE id = 1")
        if has_conflict:
            connect(True).cursor().execute("UPDATE counters SET total = total + 1 WHERE id = 1")
        cursor.execute("UPDATE counters SET total = 0 WHERE id = 1")
        connection.commit()
    except MySQLdb.OperationalError as error:
        return str(error.args[0])
    return "committed"


for entry_id, autocommit in enumerate([True, False]):
    connection = connect(autocommit)
    outcomes = [run_attempt(connection, entry_id, True)]
    while outcomes[-1] != "committed" and len(outcomes) < 10:
        outcomes.append(run_attempt(connection, entry_id, False))
    print(*outcomes)
