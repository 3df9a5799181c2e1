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
