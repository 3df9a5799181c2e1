-- IN compares a string or a number with a date. A string keeps its time of day, as in all of MySQL's plans but a semijoin.
CREATE TABLE days (id INT PRIMARY KEY, v DATE);
INSERT INTO days VALUES (1, '2024-01-02'), (2, '2024-03-05');
CREATE TABLE texts (id INT PRIMARY KEY, v VARCHAR(30));
INSERT INTO texts VALUES (1, '2024-1-2'), (2, '2024-03-05 10:20:30'), (3, '2024-03-06'), (4, NULL);
CREATE TABLE numbers (id INT PRIMARY KEY, v INT);
INSERT INTO numbers VALUES (1, 20240102), (2, 240305);
SELECT id, v IN (SELECT v FROM days) FROM texts ORDER BY id;
SELECT id FROM texts WHERE v NOT IN (SELECT v FROM days) ORDER BY id;
SELECT id FROM texts WHERE v IN (SELECT v FROM days) OR id = 3 ORDER BY id;
SELECT texts.id FROM texts JOIN days ON texts.v = days.v ORDER BY 1;
SELECT id FROM texts WHERE v IN (SELECT DATE '2024-03-05') ORDER BY id;
SELECT id FROM texts WHERE v IN (SELECT v FROM days UNION SELECT v FROM days) ORDER BY id;
SELECT id FROM days WHERE v IN (SELECT v FROM texts) ORDER BY id;
SELECT id FROM days WHERE v IN (SELECT v FROM numbers) ORDER BY id;
SELECT id FROM numbers WHERE v IN (SELECT v FROM days) ORDER BY id;
DELETE FROM texts WHERE v IN (SELECT MAX(v) FROM days);
SELECT id, v FROM texts ORDER BY id;
