#!/usr/bin/env bash
# Loads TPC-C into the database "tpcc" of the server at 127.0.0.1:PORT, runs it with each thread
# count, and checks its consistency. It needs go-tpc: go install github.com/pingcap/go-tpc/cmd/go-tpc@v1.0.7
#
# Usage: [WAREHOUSES=4] [DURATION=30s] [ISOLATION=0] scripts/tpcc.sh PORT THREAD_COUNT...
# ISOLATION is 0 for the server's default level, and 2 for READ COMMITTED.
set -euo pipefail
port=$1
shift

run_tpcc() { go-tpc tpcc --port "$port" --db tpcc --warehouses "${WAREHOUSES:-4}" "$@"; }

# go-tpc's own history table has no primary key, which hotsplit requires.
mariadb --no-defaults -h 127.0.0.1 -P "$port" -u root -e "
	DROP DATABASE IF EXISTS tpcc; CREATE DATABASE tpcc;
	CREATE TABLE tpcc.history (
		h_c_id INT NOT NULL, h_c_d_id INT NOT NULL, h_c_w_id INT NOT NULL, h_d_id INT NOT NULL, h_w_id INT NOT NULL,
		h_date DATETIME, h_amount DECIMAL(6, 2), h_data VARCHAR(24), h_id BIGINT NOT NULL AUTO_INCREMENT,
		PRIMARY KEY (h_w_id, h_id), KEY (h_id), KEY (h_c_w_id))"
run_tpcc prepare --threads 8 | tail -n 1
for thread_count in "$@"; do
	run_tpcc run --threads "$thread_count" --time "${DURATION:-30s}" --isolation "${ISOLATION:-0}" --ignore-error |
		awk -v threads="$thread_count" '
			/execute run failed/ { failed++ }
			/^\[Summary\]/ && $2 !~ /_ERR$/ { committed += $7 }
			/^tpmC/ { tpmc = $2 }
			END { printf "%d threads: %.0f tpmC, %.2f%% aborted\n", threads, tpmc, 100 * failed / (committed + failed) }'
done
if run_tpcc check 2>&1 | grep -i 'fail\|error'; then
	exit 1
fi
echo "consistency check passed"
