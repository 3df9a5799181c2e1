-- A function of dates reads the TIME that IF or CASE selects as a time of today, not as text.
CREATE TABLE t (id INT PRIMARY KEY, opens TIME(6));
INSERT INTO t VALUES (1, '12:30:00'), (3, '10:00:00.5'), (4, NULL);
SELECT DATE_FORMAT(CASE WHEN id = 2 THEN '23:59:59' ELSE opens END, '%H:%i:%s.%f') FROM t ORDER BY id;
SELECT YEAR(IF(id = 2, '23:59:59', opens)) > 2020, UNIX_TIMESTAMP(IF(id = 2, '23:59:59', opens)) > 0 FROM t ORDER BY id;
-- NULLIF returns text.
SELECT DATE(NULLIF(opens, '1')), UNIX_TIMESTAMP(NULLIF(opens, '1')) > 0 FROM t ORDER BY id;
