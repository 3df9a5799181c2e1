-- The values that the assignments of a joined UPDATE read, where MySQL's join order is fixed or has no effect.
CREATE TABLE a (id INT PRIMARY KEY, k INT, x INT, y INT);
CREATE TABLE b LIKE a;
INSERT INTO a VALUES (1, 1, 10, 0), (2, 2, 11, 0), (3, 3, 12, 0);
INSERT INTO b VALUES (1, 1, 20, 0), (2, 1, 20, 0), (3, 2, 21, 0);

UPDATE a LEFT JOIN b ON a.k = b.k SET a.x = a.x + 1, a.y = a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET b.x = b.x + 1, b.y = b.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET b.x = b.x + 1, b.x = b.x + 2;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET a.x = a.x + 1, b.y = a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET b.y = a.x, a.x = a.x + 1;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET b.x = 5, a.y = b.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET a.x = b.x, b.x = a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a LEFT JOIN b ON a.k = b.k SET a.id = a.id + 10, a.y = a.id, b.y = a.id;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;
UPDATE a SET id = id - 10;

UPDATE a LEFT JOIN b ON a.k = b.k SET a.x = a.x + 1, b.y = (SELECT a.x + 1);
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE b RIGHT JOIN a ON a.k = b.k SET b.x = a.x, b.y = b.x, a.x = a.x + 1, a.y = a.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a STRAIGHT_JOIN b ON a.k = b.k SET b.x = a.x, b.y = b.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;

UPDATE a JOIN a other ON a.id = 1 AND other.id = 2 SET a.x = other.x, other.x = a.x, a.y = a.x, other.y = other.x;
SELECT * FROM a ORDER BY id;
SELECT * FROM b ORDER BY id;
