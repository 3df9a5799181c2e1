CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) CHARACTER SET latin1 DEFAULT 'é', grade ENUM('é', 'Ã©') CHARACTER SET latin1, note VARCHAR(9), KEY (name));
INSERT INTO t VALUES (1, 'é', 'é', 'é');
SELECT * FROM t WHERE id = 1;
-- As in a dump with --default-character-set=binary, each value is sent and received in the character set of its column.
SET NAMES binary;
INSERT INTO t (id, name, grade, note) VALUES (2, 'é', 'é', 'é');
INSERT INTO t VALUES (3, 'é', 'é', 'é'), (4, DEFAULT, NULL, '€'), (5, _utf8mb4'é', NULL, NULL), (6, _binary'é', NULL, NULL);
INSERT INTO t (id) VALUES (7), (8), (9);
INSERT INTO t (id, name) SELECT 10, 'ü';
INSERT INTO t (id, name) SELECT 11, note FROM t WHERE id = 1;
UPDATE t SET name = 'ü' WHERE id = 8;
INSERT INTO t (id) VALUES (9) ON DUPLICATE KEY UPDATE name = CONCAT(name, 'ü');
-- A national string is UTF-8 in every session, and shares no cached plan with a plain one.
INSERT INTO t (id, name) VALUES (12, 'é');
INSERT INTO t (id, name) VALUES (13, 'é');
INSERT INTO t (id, name) VALUES (14, N'é');
INSERT INTO t (id, name) VALUES (15, n'é' 'ü');
INSERT INTO t (id, name) SELECT 16, N'ü';
UPDATE t SET name = N'ü' WHERE id = 12;
SELECT id FROM t WHERE name = N'é' ORDER BY id;
SELECT name, grade, note FROM t WHERE id = 1;
SELECT *, HEX(name), HEX(grade), HEX(note) FROM t ORDER BY id;
SELECT id FROM t WHERE name = 'é' ORDER BY id;
SELECT id FROM t WHERE name IN ('é', 'ü') ORDER BY id;
SELECT id FROM t WHERE name LIKE '%ü' ORDER BY id;
SELECT id FROM t WHERE grade = 'é' ORDER BY id;
DELETE FROM t WHERE id = 2 AND name = 'é';
SET NAMES utf8mb4;
SELECT * FROM t ORDER BY id;
