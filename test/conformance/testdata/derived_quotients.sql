CREATE TABLE orders (id INT PRIMARY KEY, total DECIMAL(10,2), quantity INT);
INSERT INTO orders VALUES (1, 10, 3), (2, 20, 6), (3, -5, 2);
WITH p AS (SELECT total / quantity AS price FROM orders) SELECT price, price * 3000, COUNT(*) FROM p GROUP BY price ORDER BY 1;
SELECT price, ROW_NUMBER() OVER (ORDER BY id) FROM (SELECT id, total / quantity AS price FROM orders) p ORDER BY 2;
SELECT *, COUNT(*) FROM (SELECT ABS(total) AS a, total % 3 AS r FROM orders) p GROUP BY a, r ORDER BY 1;
SELECT price, COUNT(*) FROM (SELECT * FROM (SELECT total / quantity AS price FROM orders) a) b GROUP BY 1 HAVING price > 0;
