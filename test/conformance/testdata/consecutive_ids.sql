-- A row that is skipped or becomes an update leaves no gap in the ids of its statement.
CREATE TABLE t (id INT AUTO_INCREMENT, seller INT, code INT, n INT, PRIMARY KEY (id, seller), UNIQUE KEY (code));
INSERT INTO t VALUES (NULL, 1, 1, 0), (10, 1, 2, 0), (NULL, 1, 3, 0);
SELECT * FROM t ORDER BY id;
INSERT IGNORE INTO t (seller, code) VALUES (1, 1), (2, 4), (3, 2), (4, 5), (5, 5), (6, 6);
SELECT code, id - LAST_INSERT_ID() FROM t WHERE code >= 4 ORDER BY id;
INSERT INTO t (seller, code) VALUES (1, 7), (1, 1), (2, 8), (3, 8), (3, 9) ON DUPLICATE KEY UPDATE n = COALESCE(n, 0) + 1;
SELECT code, n, id - LAST_INSERT_ID() FROM t WHERE code >= 7 ORDER BY id;
BEGIN;
INSERT INTO t (id, seller, code) VALUES (NULL, 1, 10), (10, 1, 2), (NULL, 1, 1), (NULL, 1, 11) ON DUPLICATE KEY UPDATE n = ABS(n) + 1;
COMMIT;
SELECT code, id - LAST_INSERT_ID() FROM t WHERE code >= 10 ORDER BY id;
SELECT code, n FROM t ORDER BY code;
-- A row keeps its id if a later row of the statement changes its primary key.
CREATE TABLE items (seller_id INT, id INT AUTO_INCREMENT, sku CHAR(1) NOT NULL UNIQUE, PRIMARY KEY (seller_id, id), KEY (id));
INSERT INTO items (seller_id, sku) VALUES (1, 'a'), (2, 'a'), (1, 'b'), (3, 'b'), (1, 'c') ON DUPLICATE KEY UPDATE seller_id = VALUES(seller_id);
SELECT sku, seller_id, id - LAST_INSERT_ID() FROM items ORDER BY sku;
CREATE TABLE codes (sku CHAR(2) PRIMARY KEY, id INT AUTO_INCREMENT, KEY (id));
INSERT INTO codes (sku) VALUES ('a'), ('a'), ('b'), ('a') ON DUPLICATE KEY UPDATE sku = CONCAT(sku, 'x');
SELECT sku, id - LAST_INSERT_ID() FROM codes ORDER BY sku;
-- A duplicate that stores its generated id is not the first inserted row.
CREATE TABLE renumbered (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE);
INSERT INTO renumbered (code) VALUES (1);
INSERT INTO renumbered (code) VALUES (1), (17), (18) ON DUPLICATE KEY UPDATE id = VALUES(id);
SELECT code, id, LAST_INSERT_ID() FROM renumbered ORDER BY code;
INSERT INTO renumbered (code) VALUES (17), (18) ON DUPLICATE KEY UPDATE id = VALUES(id);
SELECT code, id, LAST_INSERT_ID() FROM renumbered ORDER BY code;
