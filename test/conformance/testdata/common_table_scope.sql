-- A common table resolves its names where it is declared.
CREATE TABLE sellers (id INT PRIMARY KEY);
CREATE TABLE orders (order_id INT PRIMARY KEY, seller_id INT);
CREATE TABLE items (id INT PRIMARY KEY, item_order INT);
INSERT INTO sellers VALUES (1), (2), (3);
INSERT INTO orders VALUES (1, 2), (2, 2), (3, 3);
INSERT INTO items VALUES (10, 1), (11, 2), (12, 3);
WITH c AS (SELECT order_id FROM items) DELETE FROM orders WHERE order_id IN (SELECT order_id FROM c); -- error
WITH c AS (SELECT seller_id) UPDATE orders SET seller_id = (SELECT seller_id + 1 FROM c); -- error
WITH RECURSIVE c AS (SELECT order_id UNION SELECT 1 FROM c) DELETE FROM orders WHERE order_id IN (SELECT * FROM c); -- error
SELECT * FROM orders ORDER BY 1;
SELECT s.id, (WITH own AS (SELECT order_id FROM orders WHERE seller_id = s.id) SELECT COUNT(*) FROM items s WHERE item_order IN (SELECT * FROM own)) FROM sellers s ORDER BY 1;
SELECT s.id, (WITH own AS (SELECT order_id FROM orders WHERE seller_id = s.id) SELECT (SELECT (SELECT COUNT(*) FROM own) FROM items s LIMIT 1)) FROM sellers s ORDER BY 1;
SELECT id, (WITH a AS (SELECT id AS k), b AS (SELECT k FROM a) SELECT MAX(id + (SELECT k FROM b)) FROM items) FROM sellers ORDER BY 1;
