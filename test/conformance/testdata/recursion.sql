CREATE TABLE categories (id INT PRIMARY KEY, parent_id INT, fee DECIMAL(6,2), kind ENUM('z', 'a'));
INSERT INTO categories VALUES (1, NULL, 0.25, 'z'), (2, 1, 1.40, 'a'), (3, 1, 2.60, 'z'), (4, 2, 0.35, 'a'), (5, 4, 0.45, 'a');
-- The recursive part is converted to the types of the seeds.
WITH RECURSIVE t AS (SELECT 1 AS id, 0 AS total UNION ALL SELECT c.id, total + fee FROM categories c JOIN t ON parent_id = t.id) SELECT id, total, ROUND(total) FROM t ORDER BY id;
WITH RECURSIVE t AS (SELECT id, id AS path FROM categories WHERE id = 1 UNION ALL SELECT c.id, CONCAT(path, c.id) FROM categories c JOIN t ON parent_id = t.id) SELECT id, path + 1 FROM t ORDER BY id;
WITH RECURSIVE t AS (SELECT DATE('2024-01-01') AS d, 1 AS n UNION ALL SELECT DATE_FORMAT(d + INTERVAL 1 MONTH, '%Y-%m-01'), n + 1 FROM t WHERE n < 3) SELECT d, YEAR(d) FROM t ORDER BY n;
WITH RECURSIVE t AS (SELECT 1 AS n, 1.0 AS d, 1e0 AS f, CAST('a' AS CHAR(9)) AS s, CAST('[]' AS JSON) AS j, TIME('01:00') AS e UNION ALL SELECT n + 1, d / 3, n, n, CONCAT('[', n, ']'), '02:00:00.6' FROM t WHERE n < 3) SELECT * FROM t ORDER BY n;
WITH RECURSIVE t AS (SELECT id, kind FROM categories WHERE id = 1 UNION ALL SELECT c.id, c.kind FROM categories c JOIN t ON parent_id = t.id) SELECT * FROM t ORDER BY kind, id;
WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL SELECT 0.5 UNION ALL SELECT n + 1.25 FROM t WHERE n < 2) SELECT n FROM t ORDER BY n;
WITH RECURSIVE t AS (SELECT 1 AS n, 1 AS v UNION ALL SELECT n + 1, 'x' FROM t WHERE n < 2) SELECT * FROM t; -- error
WITH RECURSIVE t AS (SELECT 1 AS n, NULL AS v UNION ALL SELECT n + 1, n FROM t WHERE n < 2) SELECT * FROM t; -- error
WITH RECURSIVE t AS (SELECT 1 AS n, BINARY 'abc' AS b, 1e0 AS f UNION ALL SELECT 2, CONVERT('é' USING latin1), n / 3 FROM t WHERE n = 1) SELECT HEX(b), f FROM t ORDER BY n;
-- No part of the definition reads a stored table of its name.
CREATE TABLE linked (id INT PRIMARY KEY);
WITH RECURSIVE linked (id) AS (SELECT 2 UNION SELECT c.id FROM categories c JOIN linked ON parent_id = linked.id UNION SELECT parent_id FROM categories JOIN linked USING (id)) SELECT id FROM linked ORDER BY id;
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT 1 UNION ALL SELECT id + 1 FROM linked WHERE id < 3 UNION ALL SELECT id + 2 FROM linked WHERE id < 3) SELECT id FROM linked ORDER BY id;
WITH RECURSIVE linked (id) AS (SELECT 2 UNION SELECT 1 ORDER BY 1 LIMIT 1) SELECT id FROM linked;
WITH RECURSIVE linked AS (SELECT * FROM linked) SELECT * FROM linked; -- error
WITH RECURSIVE linked AS (SELECT * FROM linked UNION SELECT 1) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT id FROM linked UNION SELECT 2) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT id FROM categories WHERE parent_id IN (SELECT id FROM linked)) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT a.id FROM linked a, linked b) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT MAX(id) FROM linked) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION SELECT linked.id FROM categories LEFT JOIN linked USING (id)) SELECT * FROM linked; -- error
WITH RECURSIVE linked (id) AS (SELECT 1 UNION (SELECT id FROM linked LIMIT 1)) SELECT * FROM linked; -- error
