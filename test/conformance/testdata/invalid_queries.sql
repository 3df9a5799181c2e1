CREATE TABLE orders (id INT PRIMARY KEY, total INT);
INSERT INTO orders VALUES (1, 30), (2, 20), (3, 10);
SELECT id, ROW_NUMBER() OVER (ORDER BY id DESC) AS position FROM orders HAVING position = 1; -- error
SELECT id, 1 + RANK() OVER (ORDER BY id) AS position FROM orders HAVING id > 0 AND position + 1 = 3; -- error
SELECT id FROM orders ORDER BY MAX(total); -- error
SELECT MIN(id) FROM orders ORDER BY MAX(total);
SELECT id FROM orders GROUP BY id ORDER BY MAX(total);
DELETE FROM orders ORDER BY 2 LIMIT 1; -- error
UPDATE orders SET total = 0 ORDER BY 1 LIMIT 1; -- error
SELECT * FROM orders ORDER BY id;
SELECT id, RANK() OVER (ORDER BY 2 DESC) FROM orders; -- error
SELECT id, RANK() OVER (PARTITION BY 2) FROM orders; -- error
SELECT id, RANK() OVER (ORDER BY 1 + 1) FROM orders ORDER BY id;
SELECT RANK() OVER w FROM orders WINDOW w AS (ORDER BY id), w AS (ORDER BY total); -- error
SELECT RANK() OVER (w ORDER BY total) FROM orders WINDOW w AS (ORDER BY id); -- error
SELECT RANK() OVER (w PARTITION BY total) FROM orders WINDOW w AS (ORDER BY id); -- error
SELECT SUM(id) OVER (w ORDER BY id) FROM orders WINDOW w AS (ROWS UNBOUNDED PRECEDING); -- error
SELECT id, SUM(id) OVER (w ORDER BY id) FROM orders WINDOW w AS (PARTITION BY total > 10) ORDER BY id;
SELECT CAST(1.55 AS DOUBLE(3,1)); -- error
SELECT CAST(15 AS SIGNED(1)); -- error
SELECT CAST('abc' AS CHAR(2,1)); -- error
SELECT 1 FROM (SELECT 1 AS k) a NATURAL STRAIGHT_JOIN (SELECT 1 AS k) b; -- error
