-- An ENUM keeps its ordinal in MAX under GROUP BY, and loses it in a subquery.
CREATE TABLE orders (id INT PRIMARY KEY, buyer INT, status ENUM('new', 'paid', 'cancelled'));
INSERT INTO orders VALUES (1, 30, 'new'), (2, 4, 'cancelled'), (3, 100, 'paid'), (4, 4, 'cancelled');
SELECT (SELECT status FROM orders o WHERE o.id = orders.id) AS s FROM orders ORDER BY s;
SELECT MAX(status) AS s, MAX(status) + 0 FROM orders GROUP BY buyer ORDER BY s;
SELECT MAX(status), MIN(status) FROM orders;
-- Distinct values are sorted.
SELECT GROUP_CONCAT(DISTINCT buyer), GROUP_CONCAT(DISTINCT status), GROUP_CONCAT(DISTINCT status, -id) FROM orders;
-- A subquery that is only an expression keeps the ordinal.
SELECT (SELECT status), (SELECT status) + 0, (SELECT status FROM DUAL) + 0, (SELECT status) = 2, (SELECT status WHERE id > 0) + 0 FROM orders ORDER BY id;
