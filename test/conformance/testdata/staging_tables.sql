-- Temporary tables and CREATE TABLE ... SELECT.
CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, shop INT NOT NULL DEFAULT 7, amount DECIMAL(8,2), label VARCHAR(9) COLLATE utf8mb4_bin, flag BIT, e ENUM('a', 'b'));
INSERT INTO t VALUES (1, 1, 10.00, 'a', 1, 'a'), (2, 1, 30.00, 'B', 0, 'b'), (3, 2, 25.50, NULL, NULL, NULL);
CREATE TABLE copied AS SELECT * FROM t WHERE shop = 1;
SELECT column_name, column_type, is_nullable, column_default, column_key, extra, collation_name FROM information_schema.columns WHERE table_schema = '~' AND table_name = 'copied' AND column_name <> 'e' ORDER BY ordinal_position;
SELECT * FROM copied ORDER BY id;
CREATE TABLE totals (note INT DEFAULT 5, shop BIGINT, PRIMARY KEY (shop)) SELECT SUM(amount) AS total, shop, AVG(amount) * 3 AS tripled, MAX(label) AS label, DATE '2030-01-02' AS day, 1e0 / 3 AS third, NULL AS nothing, JSON_ARRAY(shop) AS shops FROM t GROUP BY shop;
SELECT * FROM totals ORDER BY shop;
CREATE TABLE joined (SELECT t.id, u.shop FROM t LEFT JOIN t u ON u.id = t.id + 1);
SELECT * FROM joined ORDER BY id;
CREATE TABLE shops (UNIQUE (shop)) IGNORE SELECT shop FROM t;
CREATE TABLE IF NOT EXISTS shops SELECT 9 AS shop;
SELECT * FROM shops ORDER BY shop;
CREATE TABLE shops SELECT 9 AS shop; -- error
CREATE TABLE failed (PRIMARY KEY (shop)) SELECT shop FROM t; -- error
CREATE TABLE failed SELECT id, id FROM t; -- error
CREATE TABLE failed SELECT * FROM failed; -- error
CREATE TABLE failed SELECT 1 / 0 AS q; -- error
SELECT table_name FROM information_schema.tables WHERE table_schema = '~' ORDER BY 1;
-- A temporary table hides a table of its name, and is not listed.
SELECT id FROM t WHERE id = 1;
CREATE TEMPORARY TABLE t AS SELECT id + 10 AS id FROM t;
SELECT id FROM t WHERE id = 1;
SELECT ~.t.id FROM ~.t ORDER BY 1;
CREATE TEMPORARY TABLE t (a INT); -- error
CREATE TEMPORARY TABLE IF NOT EXISTS t (a INT);
CREATE TEMPORARY TABLE work (id INT AUTO_INCREMENT PRIMARY KEY, n INT, KEY (n), CHECK (n > 0));
INSERT INTO work (n) SELECT id FROM t;
INSERT INTO work (n) VALUES (0); -- error
UPDATE work JOIN t ON t.id = work.n SET n = n + 1;
SELECT n FROM work ORDER BY n;
TRUNCATE work;
ALTER TABLE work ADD note INT;
SELECT note FROM work;
SELECT table_name FROM information_schema.tables WHERE table_schema = '~' ORDER BY 1;
DROP TABLE t;
SELECT id FROM t WHERE id = 1;
DROP TEMPORARY TABLE t; -- error
DROP TEMPORARY TABLE IF EXISTS t, work;
SELECT * FROM work; -- error
-- Neither its creation nor its drop ends a transaction.
BEGIN;
DELETE FROM t WHERE id = 3;
CREATE TEMPORARY TABLE work LIKE t;
INSERT INTO work SELECT * FROM t;
CREATE TEMPORARY TABLE ids SELECT id FROM work;
SELECT * FROM ids ORDER BY id;
DROP TEMPORARY TABLE ids;
ROLLBACK;
SELECT (SELECT COUNT(*) FROM work), COUNT(*) FROM t;
BEGIN;
INSERT INTO work (id) VALUES (8);
INSERT INTO t SELECT * FROM work;
DROP TEMPORARY TABLE work;
CREATE TEMPORARY TABLE work (a INT);
COMMIT;
SELECT id FROM t ORDER BY id;
LOCK TABLES t READ;
INSERT INTO work SELECT id FROM t;
UNLOCK TABLES;
SELECT * FROM work ORDER BY a;
