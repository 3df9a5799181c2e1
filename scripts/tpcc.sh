#!/usr/bin/env bash
# Loads TPC-C into the database "tpcc" of the server at 127.0.0.1:PORT, runs it with each thread
# count, and checks its consistency. It needs go-tpc: go install github.com/pingcap/go-tpc/cmd/go-tpc@v1.0.7
#
# Usage: [WAREHOUSES=4] [DURATION=30s] [ISOLATION=0] [CHECKS=1] scripts/tpcc.sh PORT THREAD_COUNT...
# ISOLATION is 0 for the server's default level, and 2 for READ COMMITTED.
set -euo pipefail
port=$1
shift

run_tpcc() { go-tpc tpcc --port "$port" --db tpcc --warehouses "${WAREHOUSES:-4}" "$@"; }
run_sql() { mariadb --no-defaults -h 127.0.0.1 -P "$port" -u root --raw --skip-column-names -e "$1"; }

# go-tpc's own history table has no primary key, which hotsplit requires.
run_sql "DROP DATABASE IF EXISTS tpcc; CREATE DATABASE tpcc;
	CREATE TABLE tpcc.history (
		h_c_id INT NOT NULL, h_c_d_id INT NOT NULL, h_c_w_id INT NOT NULL, h_d_id INT NOT NULL, h_w_id INT NOT NULL,
		h_date DATETIME, h_amount DECIMAL(6, 2), h_data VARCHAR(24), h_id BIGINT NOT NULL AUTO_INCREMENT,
		PRIMARY KEY (h_w_id, h_id), KEY (h_id), KEY (h_c_w_id))"

# On hotsplit, the empty tables are created again, partitioned by warehouse in one table group, with local indexes.
if [[ $(run_sql "SELECT VERSION()") == *hotsplit* ]]; then
	csv_directory=$(mktemp -d)
	run_tpcc prepare --no-check --output-type csv --tables warehouse --output-dir "$csv_directory" >/dev/null
	rm -r "$csv_directory"
	run_sql "DROP TABLEGROUP IF EXISTS tpcc; CREATE TABLEGROUP tpcc"
	for table in $(run_sql "SHOW TABLES FROM tpcc"); do
		placement="TABLEGROUP = tpcc"
		[[ $table != item ]] || placement="PARTITIONS 1"
		definition=$(run_sql "SHOW CREATE TABLE tpcc.$table" |
			sed -E "s/^$table\s+//; s/GLOBAL/LOCAL/; s/(PARTITION BY KEY \([^,)]*).*/\1) $placement/")
		run_sql "USE tpcc; DROP TABLE $table; $definition"
	done
fi

run_tpcc prepare --no-check --threads 8 >/dev/null
for thread_count in "$@"; do
	run_tpcc run --threads "$thread_count" --time "${DURATION:-30s}" --isolation "${ISOLATION:-0}" --ignore-error |
		awk -v threads="$thread_count" '
			/execute run failed/ { failed++ }
			/^\[Summary\]/ && $2 !~ /_ERR$/ { committed += $7 }
			/^tpmC/ { tpmc = $2 }
			END { printf "%d threads: %.0f tpmC, %.2f%% aborted\n", threads, tpmc, 100 * failed / (committed + failed) }'
done
if [[ ${CHECKS:-1} == 0 ]]; then
	exit 0
elif report=$(run_tpcc check --threads 4 2>&1); [[ $report != *Finished* || $report == *fail* ]]; then
	echo "$report"
	exit 1
fi
echo "consistency check passed"
