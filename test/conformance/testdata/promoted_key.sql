-- A unique key that serves as the primary key keeps its name.
CREATE TABLE t (a INT NOT NULL, b INT, UNIQUE KEY b (a));
CREATE INDEX b ON t (b); -- error
CREATE INDEX `PRIMARY` ON t (b); -- error
ALTER TABLE t ADD INDEX (b);
ALTER TABLE t RENAME INDEX b_2 TO b; -- error
ALTER TABLE t DROP PRIMARY KEY; -- error
CREATE TABLE copied LIKE t;
SELECT CONCAT(table_name, '.', index_name, '.', column_name) AS name FROM information_schema.statistics WHERE table_schema = DATABASE() AND non_unique = 0 ORDER BY 1;
SELECT CONCAT(constraint_name, ' ', constraint_type) AS name FROM information_schema.table_constraints WHERE table_schema = DATABASE();
INSERT INTO t VALUES (1, 1);
INSERT INTO t VALUES (1, 2); -- error
INSERT IGNORE INTO t VALUES (1, 2), (2, 2);
INSERT INTO t VALUES (1, 2) ON DUPLICATE KEY UPDATE b = 3;
REPLACE INTO t VALUES (2, 4);
DROP INDEX b_2 ON t;
SELECT * FROM t FORCE INDEX (b) ORDER BY a;
