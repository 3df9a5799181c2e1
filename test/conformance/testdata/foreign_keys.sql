-- Definitions.
CREATE TABLE p (id INT PRIMARY KEY, code VARCHAR(10), a INT NOT NULL DEFAULT 0, n INT, UNIQUE KEY code (code), KEY n (n));
CREATE TABLE bad (x INT, FOREIGN KEY (x) REFERENCES missing (id)); -- error
CREATE TABLE bad (x INT, FOREIGN KEY (x) REFERENCES p (missing)); -- error
CREATE TABLE bad (x INT, FOREIGN KEY (missing) REFERENCES p (id)); -- error
CREATE TABLE bad (x INT, FOREIGN KEY (x) REFERENCES p (id, a)); -- error
CREATE TABLE bad (x INT, FOREIGN KEY (x) REFERENCES p (n)); -- error
CREATE TABLE bad (x BIGINT, FOREIGN KEY (x) REFERENCES p (id)); -- error
CREATE TABLE bad (x INT UNSIGNED, FOREIGN KEY (x) REFERENCES p (id)); -- error
CREATE TABLE bad (x VARCHAR(10) COLLATE utf8mb4_bin, FOREIGN KEY (x) REFERENCES p (code)); -- error
CREATE TABLE bad (x INT NOT NULL, FOREIGN KEY (x) REFERENCES p (id) ON DELETE SET NULL); -- error
CREATE TABLE bad (x INT, y INT, CONSTRAINT f FOREIGN KEY (x) REFERENCES p (id), KEY (y), CONSTRAINT f FOREIGN KEY (y) REFERENCES p (id)); -- error
CREATE TABLE c (id INT PRIMARY KEY, p_id INT, code CHAR(3), FOREIGN KEY (p_id) REFERENCES p (ID) ON DELETE CASCADE, CONSTRAINT by_code FOREIGN KEY (code) REFERENCES p (code) ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE g (c_id INT, line INT, PRIMARY KEY (c_id, line), FOREIGN KEY (c_id) REFERENCES c (id) ON UPDATE CASCADE ON DELETE RESTRICT);
CREATE TABLE bad (x INT, CONSTRAINT by_code FOREIGN KEY (x) REFERENCES p (id)); -- error
SELECT table_name, constraint_name, constraint_type, enforced FROM information_schema.table_constraints WHERE table_schema = DATABASE() ORDER BY 1, 3, 2;
SELECT * FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE() ORDER BY constraint_name;
SELECT * FROM information_schema.key_column_usage WHERE table_schema = DATABASE() AND referenced_table_name IS NOT NULL ORDER BY constraint_name;
SELECT table_name, index_name, column_name FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1, 3, 2;
-- Children.
INSERT INTO p (id, code) VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, 'd');
INSERT INTO c VALUES (1, 9, NULL); -- error
INSERT INTO c VALUES (1, 1, 'x'); -- error
INSERT INTO c VALUES (1, 1, 'A'), (2, 9, 'a'); -- error
INSERT INTO c VALUES (1, 1, 'A'), (2, 1, 'b'), (3, NULL, NULL), (4, 2, 'b');
INSERT INTO c VALUES (1, 1, NULL); -- error
UPDATE c SET p_id = 9 WHERE id = 1; -- error
UPDATE c SET p_id = p_id + 3; -- error
INSERT INTO c VALUES (1, 1, NULL) ON DUPLICATE KEY UPDATE p_id = 9; -- error
INSERT INTO c VALUES (1, 9, NULL) ON DUPLICATE KEY UPDATE p_id = 1;
REPLACE INTO c VALUES (3, 9, NULL); -- error
INSERT INTO c SELECT id + 10, id + 1, NULL FROM p; -- error
INSERT INTO g VALUES (1, 1), (1, 2), (4, 1);
FILE "20\t4\td\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE c;
-- Parents.
DELETE FROM p WHERE id = 1; -- error
UPDATE p SET id = 5 WHERE id = 1; -- error
UPDATE p SET id = 5 WHERE id = 3;
UPDATE p SET code = 'long' WHERE id = 2; -- error
UPDATE p SET code = 'B' WHERE id = 2;
INSERT INTO p (id) VALUES (1) ON DUPLICATE KEY UPDATE code = 'z';
UPDATE c SET id = 7 WHERE id = 1;
SELECT * FROM c ORDER BY id;
SELECT * FROM g ORDER BY 1, 2;
REPLACE INTO p (id, code) VALUES (2, 'B'); -- error
DELETE FROM g WHERE c_id = 4;
REPLACE INTO p (id, code) VALUES (2, 'd');
SELECT * FROM c ORDER BY id;
BEGIN;
INSERT INTO p (id) VALUES (8);
INSERT INTO c VALUES (8, 8, NULL);
COMMIT;
BEGIN;
DELETE FROM p WHERE id = 8;
INSERT INTO c VALUES (9, 8, NULL); -- error
SELECT * FROM c ORDER BY id;
ROLLBACK;
SELECT * FROM c ORDER BY id;
-- Schema changes.
DROP TABLE p; -- error
DROP TABLE p, c; -- error
TRUNCATE p; -- error
ALTER TABLE p DROP INDEX code; -- error
ALTER TABLE p DROP COLUMN code; -- error
ALTER TABLE p MODIFY id BIGINT; -- error
ALTER TABLE c DROP INDEX p_id; -- error
ALTER TABLE c DROP COLUMN p_id; -- error
ALTER TABLE c MODIFY p_id BIGINT; -- error
ALTER TABLE c DROP FOREIGN KEY missing; -- error
ALTER TABLE c ADD KEY wide (p_id, code);
ALTER TABLE p RENAME COLUMN code TO label;
ALTER TABLE p MODIFY label VARCHAR(20);
RENAME TABLE p TO parent;
ALTER TABLE c RENAME TO child;
SELECT constraint_name, table_name, referenced_table_name, referenced_column_name FROM information_schema.key_column_usage WHERE table_schema = DATABASE() AND referenced_table_name IS NOT NULL ORDER BY 1;
SELECT index_name, column_name FROM information_schema.statistics WHERE table_schema = DATABASE() AND table_name = 'child' ORDER BY 2, 1;
INSERT INTO child VALUES (30, 30, NULL); -- error
ALTER TABLE child DROP FOREIGN KEY child_ibfk_1;
INSERT INTO child VALUES (30, 30, NULL);
ALTER TABLE child ADD FOREIGN KEY (p_id) REFERENCES parent (id); -- error
INSERT INTO child VALUES (31, 31, NULL);
DELETE FROM child WHERE id >= 30;
ALTER TABLE child ADD CONSTRAINT again FOREIGN KEY (p_id) REFERENCES parent (id);
ALTER TABLE child ADD COLUMN x INT DEFAULT 77, ADD FOREIGN KEY (x) REFERENCES parent (id); -- error
ALTER TABLE child ADD COLUMN x INT DEFAULT 5, ADD FOREIGN KEY (x) REFERENCES parent (id) ON DELETE SET NULL;
DELETE FROM parent WHERE id = 8; -- error
DELETE FROM parent WHERE id = 5;
SELECT * FROM child ORDER BY id;
CREATE TABLE copy LIKE child;
INSERT INTO copy (id, p_id) VALUES (1, 99);
ALTER TABLE child DROP CONSTRAINT again;
TRUNCATE g;
INSERT INTO g VALUES (99, 1); -- error
DROP TABLE parent, child, g;
-- As in a dump.
SET foreign_key_checks = 0;
CREATE TABLE item (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO item VALUES (1, 1), (2, 2), (3, 3);
SET foreign_key_checks = 1;
INSERT INTO item VALUES (4, 1); -- error
INSERT INTO item VALUES (4, NULL);
CREATE TABLE orders (id INT PRIMARY KEY);
INSERT INTO orders VALUES (1), (2);
INSERT INTO item VALUES (5, 1);
DELETE FROM orders WHERE id = 1;
SET foreign_key_checks = 0;
DELETE FROM orders WHERE id = 2;
ALTER TABLE item ADD CONSTRAINT unchecked FOREIGN KEY (id) REFERENCES orders (id);
TRUNCATE orders;
DROP TABLE orders;
SET foreign_key_checks = 1;
SELECT * FROM item ORDER BY id;
-- A table that references itself.
CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES tree (id) ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO tree VALUES (2, 1), (1, NULL); -- error
INSERT INTO tree VALUES (1, 1), (2, 1), (3, 2), (4, 3), (5, 4), (6, 5), (7, 6), (8, 7), (9, 8), (10, 9), (11, 10), (12, 11), (13, 12), (14, 13), (15, 14), (16, 15), (17, 16);
UPDATE tree SET id = 20 WHERE id = 16; -- error
DELETE FROM tree WHERE id = 2; -- error
DELETE FROM tree WHERE id = 3;
DELETE FROM tree;
INSERT INTO tree VALUES (1, NULL), (2, 1);
TRUNCATE tree;
ALTER TABLE tree ADD COLUMN other_id INT, ADD FOREIGN KEY (other_id) REFERENCES tree (id);
INSERT INTO tree VALUES (1, NULL, 2); -- error
INSERT INTO tree VALUES (1, NULL, 1);
DELETE FROM tree; -- error
DROP TABLE tree;
