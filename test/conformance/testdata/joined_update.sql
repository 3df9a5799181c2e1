-- The values that the assignments of a joined UPDATE read, where MySQL's join order is fixed or has no effect.
CREATE TABLE a (id INT PRIMARY KEY, k INT, x INT, y INT);
CREATE TABLE b LIKE a;
INSERT INTO a VALUES (1, 1, 10, 0), (2, 2, 11, 0), (3, 3, 12, 0);
INSERT INTO b VALUES (1, 1, 20, 0), (2, 1, 20, 0), (3, 2, 21, 0);

UPDATE a LEFT JOIN b ON a.k = b.k SET a.x = a.x + 1, a.y = a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET b.x = 5, a.y = b.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a STRAIGHT_JOIN b ON a.id = b.id SET b.y = b.y - a.x, a.x = 0 WHERE b.x <= a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

-- A later table reads the new row of the first, and its own old row.
UPDATE a LEFT JOIN b ON a.id = b.id SET a.x = a.x + 1, b.x = a.x, b.y = b.x;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE a RIGHT JOIN b ON a.id = b.id SET a.x = b.y, b.y = b.y + 7, a.y = a.x;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE b STRAIGHT_JOIN a ON a.id = b.id SET a.x = a.x + 100, a.y = a.x;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE a LEFT JOIN b ON a.id = b.id SET b.x = b.x + 9, b.y = (SELECT b.x + 1);
SELECT * FROM a JOIN b USING (id) ORDER BY id;

-- A table of at most one row is the first.
UPDATE a JOIN b ON a.id = b.k SET a.x = b.x, a.y = a.x WHERE b.id = 3;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE a LEFT JOIN b ON a.id = b.k SET a.x = a.x + 3, a.y = a.x WHERE b.id = 3;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE a JOIN b ON a.id = b.id SET a.x = a.x + 3, a.y = a.x, b.y = a.x WHERE b.id = 3;
SELECT * FROM a JOIN b USING (id) ORDER BY id;
UPDATE a, (SELECT MAX(x) AS x FROM b) d SET a.x = d.x, a.y = a.x;
SELECT * FROM a JOIN b USING (id) ORDER BY id;

-- A table that is written before the first reads its old row only in the first match.
UPDATE b JOIN a ON a.id = b.k SET a.x = a.x + 50, b.y = a.x WHERE a.id = 1;
SELECT * FROM a JOIN b USING (id) ORDER BY id;

-- A self-join, or an assignment of the scanned primary key, defers the first table too.
UPDATE a JOIN a other ON other.id = a.k SET a.x = a.x + 1, a.y = a.x;
SELECT * FROM a ORDER BY id;
UPDATE a JOIN b ON a.k = b.id SET a.id = a.id + 10, a.y = a.id;
SELECT * FROM a ORDER BY id;
UPDATE a JOIN b ON a.k = b.id SET a.id = a.id + 10, a.y = a.id WHERE a.id = 11;
SELECT * FROM a ORDER BY id;

-- A condition does not defer the only target.
UPDATE a STRAIGHT_JOIN b ON a.k = b.id SET a.x = a.x + 1, a.y = a.x WHERE a.x > -b.x;
SELECT * FROM a ORDER BY id;

-- Of several matches, that with the lowest primary key supplies the values.
INSERT INTO b VALUES (4, 3, 4, 0), (5, 3, 5, 0), (6, 3, 6, 0), (7, 3, 7, 0), (8, 2, 8, 0), (9, 2, 9, 0), (10, 1, 1, 0);
UPDATE a JOIN b ON a.k = b.k SET a.x = a.x + b.x;
SELECT * FROM a ORDER BY id;

-- A table that is updated through two aliases must keep its primary keys.
UPDATE b JOIN b other ON other.id = 2 SET b.id = 50, other.x = 1 WHERE b.id = 1; -- error
UPDATE b JOIN b other ON other.id = 2 SET b.x = other.x, other.x = b.x WHERE b.id = 1;
SELECT * FROM b ORDER BY id;
