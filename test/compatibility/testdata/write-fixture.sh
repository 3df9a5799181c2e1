#!/bin/sh
# Writes NAME.tar.zst beside this script with the hotsplit binary of a release:
# the data directories of a cluster, a backup, and the answers to queries.sql.
# Never rewrite the archive of a release; add one for the next.
set -eu
[ $# = 2 ] || { echo "usage: $0 BINARY NAME" >&2; exit 2; }
binary=$(realpath "$1")
testdata=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
launcher=
trap '[ -z "$launcher" ] || kill "$launcher"; rm -rf "$work"' EXIT
cd "$work"

start_cluster() {
	rm -f data/cluster.json
	"$binary" cluster start --dir data --controllers 1 --base-port 11900 --sql-port 11899 --memory 256MiB --auto-split=false &
	launcher=$!
	until [ -f data/cluster.json ]; do kill -0 "$launcher"; sleep 0.1; done
}
stop_cluster() {
	kill "-$1" "$launcher"
	wait "$launcher" || true
	launcher=
	sleep 1
}
run_sql() { mariadb --no-defaults --default-character-set=utf8mb4 -h 127.0.0.1 -P 11899 -u root --batch --raw --skip-column-names; }
numbers='WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)'

start_cluster
run_sql <<END
CREATE DATABASE shop;
USE shop;
CREATE TABLEGROUP sales;
CREATE TABLE orders (seller_id BIGINT, order_id BIGINT, status ENUM('new', 'paid') NOT NULL, PRIMARY KEY (seller_id, order_id),
  INDEX by_status (seller_id, status)) PARTITION BY KEY (seller_id, order_id) PARTITIONS 2 TABLEGROUP = sales;
CREATE TABLE order_items (seller_id BIGINT, order_id BIGINT, item_id INT, quantity INT, PRIMARY KEY (seller_id, order_id, item_id))
  PARTITION BY KEY (seller_id, order_id) TABLEGROUP = sales;
CREATE TABLE dropped (seller_id BIGINT, order_id BIGINT, PRIMARY KEY (seller_id, order_id)) TABLEGROUP = sales;
CREATE TABLE products (id INT UNSIGNED PRIMARY KEY, name VARCHAR(20), price DECIMAL(30, 4), weight DOUBLE, code VARBINARY(8), body TEXT,
  document JSON, day DATE, opens TIME(2), changed TIMESTAMP(6) NULL, INDEX (name)) PARTITION BY KEY (id) PARTITIONS 1;
CREATE TABLE tickets (seller_id INT, id BIGINT AUTO_INCREMENT, PRIMARY KEY (seller_id, id)) PARTITION BY KEY (seller_id) PARTITIONS 1;
CREATE USER reader IDENTIFIED BY 'example';
GRANT SELECT ON shop.* TO reader;
INSERT INTO orders $numbers SELECT IF(i % 2, 7, i % 20), i, 'new' FROM n;
INSERT INTO order_items SELECT seller_id, order_id, 1, order_id % 5 FROM orders;
INSERT INTO dropped SELECT seller_id, order_id FROM orders;
INSERT INTO products VALUES (1, 'Käse', -12345678901234567890.1234, 1.5, x'00ff', REPEAT('ab', 3000), '{"a": [1, null]}', '2024-02-29', '-01:02:03.45',
  '2024-02-29 01:02:03.456789'), (4294967295, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO tickets (seller_id) VALUES (1), (2), (1);
ALTER TABLEGROUP sales SPLIT INTO PARTITIONS 3 BY HOT VALUE (7);
END
# A clean stop flushes these rows. The later ones are only in the Raft log.
stop_cluster TERM
start_cluster
run_sql <<END
USE shop;
DROP TABLE dropped;
ALTER TABLE orders ADD COLUMN note VARCHAR(10) DEFAULT 'none';
INSERT INTO orders $numbers SELECT IF(i % 2, 7, i % 20), 1000 + i, 'new', i FROM n;
ALTER TABLEGROUP sales EXTRACT TO PARTITION BY HOT VALUE (4);
UPDATE orders SET status = 'paid' WHERE order_id % 3 = 0;
DELETE FROM order_items WHERE quantity = 0;
INSERT INTO tickets (seller_id) VALUES (3);
END
"$binary" backup --dir data backup
run_sql <"$testdata/queries.sql" >answers.txt
stop_cluster KILL
rm -r data/logs data/cluster.json data/cluster.lock
tar -c --owner=0 --group=0 answers.txt backup data | zstd -19 --long=27 -o "$testdata/$2.tar.zst"
