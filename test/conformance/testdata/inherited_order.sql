-- A block without its own order has that of its only table.
CREATE TABLE orders (id INT PRIMARY KEY, total INT);
CREATE TABLE refunds (order_id INT PRIMARY KEY);
INSERT INTO orders VALUES (1, 50), (2, 40), (3, 30), (4, 90), (5, 10), (6, 5), (7, 70);
INSERT INTO refunds VALUES (1), (2), (4);
CREATE VIEW largest_orders AS SELECT * FROM orders ORDER BY total DESC;
SELECT * FROM largest_orders WHERE id IN (1, 2, 4) LIMIT 1;
SELECT * FROM largest_orders o WHERE EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.id AND r.order_id IN (1, 2, 4)) LIMIT 1;
SELECT * FROM largest_orders o WHERE EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.id);
SELECT * FROM (SELECT * FROM largest_orders WHERE total > 5) o WHERE id IN (SELECT order_id FROM refunds WHERE order_id IN (1, 2, 4)) LIMIT 2;
WITH o AS (SELECT * FROM orders ORDER BY total) SELECT id FROM o WHERE NOT EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.id) LIMIT 2;
