-- CHECK constraints.
CREATE TABLE bad (a INT CHECK (a > b), b INT); -- error
CREATE TABLE bad (a INT, CHECK (missing > 0)); -- error
CREATE TABLE bad (a INT, CHECK (a + 1)); -- error
CREATE TABLE bad (a DATETIME, CHECK (a < NOW())); -- error
CREATE TABLE bad (a INT, CHECK (a IN (SELECT 1))); -- error
CREATE TABLE bad (a INT, CHECK (a > @x)); -- error
CREATE TABLE bad (a INT, CHECK (SUM(a) > 0)); -- error
CREATE TABLE bad (a INT AUTO_INCREMENT PRIMARY KEY, CHECK (a > 0)); -- error
CREATE TABLE t (id INT PRIMARY KEY, stock INT CHECK (stock >= 0), low INT, high INT, state VARCHAR(9), CONSTRAINT ordered CHECK (low <= high OR high = -1 AND low != 7), CHECK (state IN ('new', 'paid')), CONSTRAINT loose CHECK (id BETWEEN 1 AND 3) NOT ENFORCED, CHECK (CHAR_LENGTH(state) > 2 AND state IS NOT NULL));
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE() ORDER BY 1;
SELECT constraint_name, enforced FROM information_schema.table_constraints WHERE table_schema = DATABASE() AND constraint_type = 'CHECK' ORDER BY 1;
CREATE TABLE bad (a INT, CHECK (a > 0), FOREIGN KEY (a) REFERENCES t (id) ON UPDATE CASCADE); -- error
INSERT INTO t VALUES (1, 1, 1, 2, 'NEW'), (4, NULL, NULL, 0, 'paid');
INSERT INTO t VALUES (2, -1, 1, 2, 'new'); -- error
INSERT INTO t VALUES (2, 1, 1, 2, 'new'), (3, 1, 3, 2, 'new'); -- error
INSERT INTO t (id) VALUES (2); -- error
UPDATE t SET stock = stock - 1 WHERE id = 1;
UPDATE t SET stock = stock - 1 WHERE id = 1; -- error
UPDATE t SET state = 'old'; -- error
INSERT INTO t VALUES (1, 1, 1, 2, 'new') ON DUPLICATE KEY UPDATE low = 3; -- error
INSERT INTO t VALUES (1, -1, 1, 2, 'new') ON DUPLICATE KEY UPDATE low = 0; -- error
REPLACE INTO t VALUES (1, -1, 1, 2, 'new'); -- error
INSERT INTO t SELECT id + 10, stock - 1, low, high, state FROM t; -- error
ALTER TABLE t ALTER CHECK loose ENFORCED; -- error
ALTER TABLE t ALTER CHECK missing ENFORCED; -- error
ALTER TABLE t ADD CHECK (high > 0); -- error
ALTER TABLE t ADD CHECK (high >= 0), ALTER CONSTRAINT ordered NOT ENFORCED;
INSERT INTO t VALUES (2, 1, 3, 2, 'new');
INSERT INTO t VALUES (3, 1, 3, -1, 'new'); -- error
ALTER TABLE t DROP COLUMN low; -- error
ALTER TABLE t RENAME COLUMN stock TO quantity; -- error
ALTER TABLE t DROP COLUMN stock, DROP CHECK ordered;
ALTER TABLE t ADD COLUMN x INT NOT NULL CHECK (x > 0); -- error
ALTER TABLE t ADD COLUMN x INT NOT NULL DEFAULT 1 CHECK (x > 0), RENAME COLUMN low TO floor, ADD CHECK (floor < 5);
UPDATE t SET floor = 5; -- error
RENAME TABLE t TO renamed;
CREATE TABLE copy LIKE renamed;
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE() ORDER BY 1;
SELECT * FROM renamed ORDER BY id;
-- Generated columns.
CREATE TABLE bad (a INT AS (b), b INT AS (1)); -- error
CREATE TABLE bad (a INT AS (missing)); -- error
CREATE TABLE bad (a DOUBLE AS (RAND())); -- error
CREATE TABLE bad (a INT AS ((SELECT 1))); -- error
CREATE TABLE bad (a INT AS (@x)); -- error
CREATE TABLE bad (a INT AS (1) DEFAULT 1); -- error
CREATE TABLE bad (a INT, b INT AS (a) PRIMARY KEY); -- error
CREATE TABLE bad (a INT AUTO_INCREMENT PRIMARY KEY, b INT AS (a)); -- error
CREATE TABLE item (id INT PRIMARY KEY, price DECIMAL(6, 2), n INT DEFAULT 1, total DECIMAL(7, 2) GENERATED ALWAYS AS (price * n) STORED NOT NULL, doubled INT AS (total * 2), details JSON, sku VARCHAR(5) AS (details->>'$.sku') VIRTUAL, UNIQUE KEY (sku), KEY (total), CHECK (doubled < 1000));
SELECT column_name, is_nullable, column_default, extra, generation_expression FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'item' ORDER BY ordinal_position;
INSERT INTO item (id, price, details) VALUES (1, 1.25, '{"sku": "a"}'), (2, 3, NULL);
INSERT INTO item VALUES (3, 2, 2, DEFAULT, DEFAULT, '{"sku": "c"}', DEFAULT);
INSERT INTO item (id, price, total) VALUES (4, 1, 1); -- error
INSERT INTO item (id, price, total) SELECT 4, 1, 1; -- error
INSERT INTO item (id) VALUES (4); -- error
INSERT INTO item (id, price) VALUES (4, 600); -- error
INSERT INTO item (id, price, details) VALUES (4, 1, '{"sku": "A"}'); -- error
INSERT INTO item (id, price, details) VALUES (4, 1, '{"sku": "too long"}'); -- error
INSERT INTO item (id, price, details) VALUES (4, 1, '{"sku": "a"}') ON DUPLICATE KEY UPDATE n = n + VALUES(total);
UPDATE item SET total = 1; -- error
UPDATE item SET total = DEFAULT;
UPDATE item SET n = n + 1 WHERE id = 2;
UPDATE item a JOIN item b ON b.id = 2 SET a.price = b.total WHERE a.id = 3;
REPLACE INTO item (id, price, details) VALUES (5, 9, '{"sku": "c"}');
FILE "6\t1.5\t3\t0\t0\t{}\tx\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE item;
SELECT * FROM item ORDER BY id;
SELECT id FROM item WHERE total = 6;
SELECT id FROM item WHERE sku = 'C';
ALTER TABLE item DROP COLUMN price; -- error
ALTER TABLE item RENAME COLUMN n TO m; -- error
ALTER TABLE item MODIFY sku VARCHAR(5) AS (details->>'$.sku') STORED; -- error
ALTER TABLE item MODIFY sku VARCHAR(9) AS (details->>'$.sku'), ADD KEY (doubled);
ALTER TABLE item DROP COLUMN sku, DROP COLUMN details, MODIFY total DECIMAL(7, 2) NOT NULL;
UPDATE item SET total = 4 WHERE id = 1;
SELECT * FROM item WHERE doubled = 8;
CREATE TABLE keyed (a INT NOT NULL, b INT AS (a * 2) STORED PRIMARY KEY);
ALTER TABLE keyed ADD COLUMN c INT AS (b + 1);
INSERT INTO keyed (a) VALUES (1), (2);
UPDATE keyed SET a = 5 WHERE b = 2;
SELECT * FROM keyed ORDER BY b;
-- Generated columns for existing rows.
ALTER TABLE keyed ADD COLUMN d TINYINT AS (a * 100) STORED; -- error
ALTER TABLE keyed ADD COLUMN d INT AS (a * 0) UNIQUE; -- error
ALTER TABLE keyed ADD COLUMN d INT AS (a) STORED CHECK (d > 2); -- error
ALTER TABLE keyed ADD COLUMN d INT AS (NULLIF(a, 2)) STORED NOT NULL; -- error
ALTER TABLE keyed ADD COLUMN base INT NOT NULL DEFAULT 3, ADD COLUMN d INT AS (c + base) STORED NOT NULL, ADD COLUMN e DATE AS ('2020-01-01' + INTERVAL d DAY) STORED NOT NULL, ADD UNIQUE KEY (d);
INSERT INTO keyed (a) VALUES (7);
SELECT * FROM keyed WHERE d IN (8, 14, 18) ORDER BY b;
ALTER TABLE keyed ADD COLUMN f INT AS (e > '2020-01-09') NOT NULL, ADD KEY (f);
SELECT * FROM keyed WHERE f = 1 ORDER BY b;
-- Conditions that cached plans evaluate.
CREATE TABLE simple (id INT PRIMARY KEY, n DECIMAL(4, 1) CHECK (n > 0), state VARCHAR(9) CHECK (state IN ('new', 'paid')));
INSERT INTO simple VALUES (1, 0.1, 'NEW'), (2, NULL, NULL);
INSERT INTO simple VALUES (3, 0.04, 'new'); -- error
INSERT INTO simple VALUES (3, 1, 'old'); -- error
INSERT INTO simple VALUES (1, 1, 'new') ON DUPLICATE KEY UPDATE n = n - 1; -- error
SELECT * FROM simple ORDER BY id;
-- Updates by key that the stores check.
CREATE TABLE stock (id INT PRIMARY KEY, n INT CHECK (n >= 0), reserved INT, CHECK (reserved <= n));
INSERT INTO stock VALUES (1, 3, 1), (2, NULL, 1);
UPDATE stock SET n = n - 1 WHERE id = 1;
UPDATE stock SET n = n - 2 WHERE id = 1; -- error
UPDATE stock SET n = n - 2 WHERE id = 1 AND reserved = 0;
UPDATE stock SET n = n - 1, reserved = n WHERE id = 1;
UPDATE stock SET n = n + 1, n = n - 2 WHERE id = 1; -- error
UPDATE stock SET reserved = reserved + 0.4 WHERE id = 1;
UPDATE stock SET reserved = reserved + 0.6 WHERE id = 1; -- error
UPDATE stock SET reserved = reserved + 5 WHERE id = 2;
UPDATE stock SET n = n - 1 WHERE id = 3;
UPDATE stock SET n = n + 1 WHERE id IN (1, 2);
BEGIN;
UPDATE stock SET n = n - 1 WHERE id = 1;
UPDATE stock SET n = n - 1 WHERE id = 1; -- error
COMMIT;
SELECT * FROM stock ORDER BY id;
-- The literals of a rule do not take the writer's collation.
CREATE TABLE literals (id INT PRIMARY KEY, n INT, is_equal INT AS (IF(n > 0, 'x', 'y') = 'X') STORED, CHECK (IF(n > 5, 'x', 'y') <> 'X'));
SET collation_connection = utf8mb4_bin;
INSERT INTO literals (id, n) VALUES (1, 1);
INSERT INTO literals (id, n) VALUES (2, 6); -- error
SELECT * FROM literals ORDER BY id;
CREATE TABLE zoned (at DATETIME, seconds BIGINT AS (UNIX_TIMESTAMP(at))); -- error
CREATE TABLE zoned (at DATETIME, CHECK (UNIX_TIMESTAMP(at) > 0)); -- error
