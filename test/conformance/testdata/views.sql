CREATE TABLE t (id INT PRIMARY KEY, seller INT NOT NULL, total DECIMAL(6, 2), note VARCHAR(9) DEFAULT 'x');
INSERT INTO t VALUES (1, 1, 1.5, 'a'), (2, 1, 2, NULL), (3, 2, 4, 'c');
CREATE VIEW bad AS SELECT * FROM missing; -- error
CREATE VIEW bad AS SELECT missing FROM t; -- error
CREATE VIEW bad AS SELECT id, id FROM t; -- error
CREATE VIEW bad (a, b) AS SELECT id FROM t; -- error
CREATE VIEW bad AS SELECT @x; -- error
CREATE VIEW t AS SELECT 1; -- error
CREATE OR REPLACE VIEW t AS SELECT 1; -- error
CREATE VIEW everything AS SELECT * FROM t /* all */ WHERE note IS NOT NULL ORDER BY id DESC -- the end
CREATE ALGORITHM = TEMPTABLE SQL SECURITY INVOKER VIEW totals (seller, amount) AS SELECT seller, SUM(total) FROM t GROUP BY seller;
CREATE VIEW nested AS WITH large AS (SELECT * FROM totals WHERE amount > 3.5) SELECT e.id, l.amount, 'a very long expression that cannot be the name of a column, as it has over 64 characters' FROM everything e LEFT JOIN large l USING (seller);
CREATE VIEW totals AS SELECT 1; -- error
CREATE TABLE totals (id INT); -- error
RENAME TABLE t TO totals; -- error
SELECT * FROM everything;
SELECT id, amount, LENGTH(Name_exp_3) FROM nested ORDER BY id;
SELECT ~.totals.amount FROM ~.totals WHERE seller = 1;
SELECT id FROM t WHERE seller IN (SELECT seller FROM totals WHERE amount > t.total) ORDER BY id;
WITH t AS (SELECT 9 AS id) SELECT COUNT(*) FROM everything;
UPDATE t JOIN totals USING (seller) SET total = amount WHERE id = 1;
INSERT INTO t SELECT id + 10, seller, total, note FROM everything;
UPDATE totals SET amount = 1; -- error
DELETE FROM totals; -- error
ALTER TABLE totals ADD COLUMN x INT; -- error
TRUNCATE totals; -- error
DROP TABLE totals; -- error
DROP TABLE IF EXISTS totals;
DROP VIEW t; -- error
DROP VIEW totals, missing; -- error
SHOW CREATE VIEW t; -- error
SELECT table_name, table_type, engine FROM information_schema.tables WHERE table_schema = DATABASE() ORDER BY 1;
SELECT table_name, check_option, security_type FROM information_schema.views WHERE table_schema = DATABASE() ORDER BY 1;
SELECT column_name, column_type, is_nullable, column_default FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'everything' ORDER BY ordinal_position;
SHOW FULL TABLES;
SHOW COLUMNS FROM everything;
-- A star keeps its columns.
CREATE VIEW pairs AS SELECT t.*, amount FROM t JOIN totals USING (seller) ORDER BY id DESC LIMIT 3;
ALTER TABLE t ADD COLUMN added INT FIRST;
SELECT * FROM pairs;
SELECT * FROM everything ORDER BY id;
SELECT * FROM totals ORDER BY seller;
CREATE OR REPLACE VIEW totals AS SELECT seller, MAX(total) AS amount FROM t GROUP BY seller;
SELECT * FROM totals ORDER BY seller;
ALTER VIEW totals AS SELECT 1 AS seller, 5 AS amount UNION SELECT 2, 3;
SELECT * FROM totals ORDER BY seller;
ALTER VIEW missing AS SELECT 1; -- error
RENAME TABLE totals TO sums;
SELECT * FROM nested; -- error
SELECT * FROM totals ORDER BY seller; -- error
RENAME TABLE nested TO totals;
SELECT * FROM totals; -- error
ALTER TABLE t DROP COLUMN note;
SELECT * FROM everything; -- error
DROP VIEW IF EXISTS everything, missing, totals;
-- The tables are those of the current database at the creation.
CREATE DATABASE ~_other;
CREATE VIEW ~_other.v AS SELECT a.id FROM t a JOIN (t b) ON b.id = a.id + 10 WHERE EXISTS (SELECT 1 FROM DUAL);
SELECT * FROM ~_other.v ORDER BY id;
DROP DATABASE ~_other;
-- As mysqldump writes it.
/*!50001 CREATE VIEW `dumped` AS SELECT 1 AS `id`*/;
/*!50001 DROP VIEW IF EXISTS `dumped`*/;
/*!50001 CREATE ALGORITHM=UNDEFINED */ /*!50013 DEFINER=CURRENT_USER SQL SECURITY DEFINER */ /*!50001 VIEW `dumped` AS select `a`.`id` AS `id` from (`t` `a` join `t` `b` on((`a`.`id` = `b`.`seller`))) where (`b`.`total` > 0) */ /*!50002 WITH CASCADED CHECK OPTION */;
SELECT * FROM dumped ORDER BY id;
