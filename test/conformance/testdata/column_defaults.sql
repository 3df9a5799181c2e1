-- A default keeps its digits, and an expression is evaluated by the inserting session.
CREATE TABLE t (id INT PRIMARY KEY, a FLOAT DEFAULT 1234567, b FLOAT DEFAULT 0.1, c FLOAT DEFAULT -1.2345678e30, whole DATETIME(6) DEFAULT (NOW()), fixed TIMESTAMP DEFAULT '2024-01-01 12:00:00', local_noon TIMESTAMP DEFAULT ('2024-01-01 12:00:00'));
INSERT INTO t (id) VALUES (1);
SET time_zone = '+08:00';
INSERT INTO t (id) VALUES (2);
ALTER TABLE t ADD COLUMN d FLOAT DEFAULT 7654321;
SELECT id, a + 0e0, b + 0e0, c + 0e0, d + 0e0, MICROSECOND(whole), fixed, local_noon FROM t ORDER BY id;
-- A quotient keeps the digits that its column has.
CREATE TABLE rates (id INT PRIMARY KEY, exact DECIMAL(10,6) DEFAULT (1/3), inexact DOUBLE DEFAULT (2/3), label VARCHAR(20) DEFAULT (1/3));
INSERT INTO rates (id) VALUES (1);
INSERT INTO rates VALUES (2, DEFAULT, DEFAULT, DEFAULT), (3, 0, 0, '');
UPDATE rates SET exact = DEFAULT, inexact = DEFAULT, label = DEFAULT WHERE id = 3;
SELECT * FROM rates ORDER BY id;
CREATE TABLE tokens (id INT PRIMARY KEY, a VARBINARY(4) DEFAULT '', b VARBINARY(4) DEFAULT 'ab', c BINARY(0) DEFAULT '');
SELECT column_default FROM information_schema.columns WHERE table_schema = '~' AND table_name = 'tokens' ORDER BY ordinal_position;
-- After DROP DEFAULT, a nullable ENUM needs no value. MODIFY and SET DEFAULT give a column a default again.
CREATE TABLE counters (id INT PRIMARY KEY, n INT DEFAULT 1, state ENUM('a') DEFAULT 'a');
INSERT INTO counters (id) VALUES (1);
ALTER TABLE counters ALTER n DROP DEFAULT, ALTER state DROP DEFAULT;
INSERT INTO counters (id, n) VALUES (2, NULL);
CREATE TABLE copied_counters LIKE counters;
ALTER TABLE copied_counters MODIFY n BIGINT;
INSERT INTO copied_counters (id) VALUES (1);
ALTER TABLE counters ALTER n SET DEFAULT NULL;
INSERT INTO counters (id) VALUES (3);
SELECT * FROM counters ORDER BY id;
-- After DROP DEFAULT, any other nullable column needs a value, except in INSERT IGNORE and LOAD DATA LOCAL.
CREATE TABLE gauges (id INT PRIMARY KEY, n INT DEFAULT 1, note TEXT);
INSERT INTO gauges (id) VALUES (1);
ALTER TABLE gauges ALTER n DROP DEFAULT, ALTER note DROP DEFAULT;
INSERT INTO gauges (id) VALUES (2); -- error
INSERT INTO gauges (id, n) VALUES (2, 2); -- error
INSERT INTO gauges VALUES (2, DEFAULT, NULL); -- error
INSERT INTO gauges (id) SELECT 2; -- error
REPLACE INTO gauges (id) VALUES (2); -- error
INSERT INTO gauges (id) VALUES (1) ON DUPLICATE KEY UPDATE n = 9; -- error
INSERT INTO gauges VALUES (1, 1, NULL) ON DUPLICATE KEY UPDATE n = DEFAULT; -- error
INSERT INTO gauges VALUES (9, 1, NULL) ON DUPLICATE KEY UPDATE n = DEFAULT;
UPDATE gauges SET n = DEFAULT WHERE id = 1; -- error
UPDATE gauges SET n = DEFAULT WHERE id = 100;
INSERT IGNORE INTO gauges (id) VALUES (2), (3);
INSERT IGNORE INTO gauges VALUES (4, DEFAULT, NULL);
INSERT IGNORE INTO gauges (id) SELECT 5;
INSERT IGNORE INTO gauges (id) VALUES (5), (6) ON DUPLICATE KEY UPDATE n = 5;
FILE "7\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE gauges (id);
FILE "8\n"
LOAD DATA LOCAL INFILE 'f' REPLACE INTO TABLE gauges (id);
ALTER TABLE gauges RENAME COLUMN n TO level;
INSERT INTO gauges (id, note) VALUES (10, NULL); -- error
CREATE TABLE copied_gauges LIKE gauges;
INSERT INTO copied_gauges (id) VALUES (1); -- error
CREATE TABLE selected_gauges SELECT id, level FROM gauges;
INSERT INTO selected_gauges (id) VALUES (20); -- error
INSERT IGNORE INTO selected_gauges (id) VALUES (21);
SELECT * FROM selected_gauges ORDER BY id;
SELECT * FROM gauges ORDER BY id;
