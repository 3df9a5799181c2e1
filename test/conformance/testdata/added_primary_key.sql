-- A dump of phpMyAdmin adds the keys and AUTO_INCREMENT after the rows.
CREATE TABLE t (id INT, code INT NOT NULL, n INT);
INSERT INTO t VALUES (1, 10, 0), (7, 20, 0), (NULL, 30, 0);
ALTER TABLE t ADD PRIMARY KEY (id); -- error
UPDATE t SET id = 7 WHERE id IS NULL;
ALTER TABLE t ADD PRIMARY KEY (id); -- error
DELETE FROM t WHERE code = 30;
ALTER TABLE t ADD UNIQUE KEY by_code (code), ADD PRIMARY KEY (id);
ALTER TABLE t ADD PRIMARY KEY (code); -- error
SELECT column_name, is_nullable, column_key FROM information_schema.columns WHERE table_schema = '~' ORDER BY 1;
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_schema = '~' ORDER BY 2;
INSERT INTO t VALUES (7, 50, 0); -- error
INSERT INTO t VALUES (NULL, 50, 0); -- error
INSERT INTO t VALUES (7, 10, 0) ON DUPLICATE KEY UPDATE n = 1;
REPLACE INTO t VALUES (1, 11, 2);
ALTER TABLE t MODIFY id INT NOT NULL AUTO_INCREMENT, AUTO_INCREMENT = 3;
INSERT INTO t (code) VALUES (60);
SELECT * FROM t ORDER BY id;
CREATE TABLE child (id INT NOT NULL, parent INT);
ALTER TABLE child MODIFY id INT AUTO_INCREMENT PRIMARY KEY;
ALTER TABLE child ADD CONSTRAINT to_parent FOREIGN KEY (parent) REFERENCES t (id) ON DELETE CASCADE;
INSERT INTO child (parent) VALUES (7), (8);
INSERT INTO child (parent) VALUES (99); -- error
DELETE FROM t WHERE id = 7;
SELECT * FROM child;
CREATE TABLE declared (id BIGINT UNSIGNED PRIMARY KEY);
INSERT INTO declared VALUES (5);
ALTER TABLE declared MODIFY id BIGINT UNSIGNED AUTO_INCREMENT, AUTO_INCREMENT = 100;
INSERT INTO declared VALUES ();
SELECT * FROM declared ORDER BY id;
CREATE TABLE pairs (a INT NOT NULL, b INT NOT NULL);
ALTER TABLE pairs ADD PRIMARY KEY (a, b);
ALTER TABLE pairs DROP PRIMARY KEY;
INSERT INTO pairs VALUES (1, 1), (1, 1);
