-- Comparisons of TIME and DATETIME columns with constants that need no rounding.
CREATE TABLE t (id INT PRIMARY KEY, opens TIME(2), closes TIME, due DATETIME(3), n INT, KEY (closes));
INSERT INTO t VALUES (1, '10:00:00.12', '10:00:00', '2024-01-01 10:00:00.123', 0), (2, '10:00:00.13', '10:00:01', '2024-01-01 10:00:00.124', 0);
SELECT id FROM t WHERE id = 1 AND opens = '10:00:00.12';
SELECT opens = TIME '10:00:00.1234', CASE opens WHEN '10:00:00.1234' THEN 1 END, due = '2024-01-01 10:00:00.1234' FROM t ORDER BY id;
UPDATE t SET n = n + 1 WHERE id = 1 AND opens >= '10:00:00.12';
CREATE TABLE slots (opens TIME PRIMARY KEY);
INSERT INTO slots VALUES ('10:00:00.4'), ('11:00:00');
SELECT * FROM slots WHERE opens = '11:00:00';
