-- A string is rounded to the digits of a TIME column that it is compared with, and a number to those of a DATETIME.
CREATE TABLE t (id INT PRIMARY KEY, opens TIME(2), closes TIME, due DATETIME(3), n INT, KEY (closes));
INSERT INTO t VALUES (1, '10:00:00.12', '10:00:00', '2024-01-01 10:00:00.123', 0), (2, '10:00:00.13', '10:00:01', '2024-01-01 10:00:00.124', 0);
SELECT id FROM t WHERE id = 1 AND opens = '10:00:00.12';
SELECT id FROM t WHERE id = 1 AND opens = '10:00:00.1234';
SELECT id FROM t WHERE id = 1 AND opens = '10:00:00.125';
SELECT id FROM t WHERE closes = '10:00:00.5';
SELECT opens < '10:00:00.1234', '10:00:00.125' = opens, opens IN ('10:00:00.1234', '11:00:00'), opens BETWEEN '10:00:00.1234' AND '10:00:00.1244' FROM t ORDER BY id;
SELECT opens = TIME '10:00:00.1234', CASE opens WHEN '10:00:00.1234' THEN 1 END, due = '2024-01-01 10:00:00.1234' FROM t ORDER BY id;
SET @opens = '10:00:00.1234';
SELECT id FROM t WHERE opens = @opens;
SELECT id FROM t WHERE due = 20240101100000.1234;
UPDATE t SET n = n + 1 WHERE id = 1 AND opens >= '10:00:00.12';
UPDATE t SET n = n + 1 WHERE id = 1 AND opens >= '10:00:00.1234';
CREATE TABLE slots (opens TIME PRIMARY KEY);
INSERT INTO slots VALUES ('10:00:00.4'), ('11:00:00');
SELECT * FROM slots WHERE opens = '11:00:00';
SELECT * FROM slots WHERE opens = '10:00:00.4';
DELETE FROM slots WHERE opens IN ('10:00:00.4', '12:00:00');
