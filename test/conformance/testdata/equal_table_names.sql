-- Tables of one name in two databases.
CREATE DATABASE ~_other;
CREATE TABLE orders (id INT PRIMARY KEY, a INT);
CREATE TABLE ~_other.orders (id INT PRIMARY KEY, b INT);
CREATE TABLE ~_other.items (id INT PRIMARY KEY);
INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3), (4, 4);
INSERT INTO ~_other.orders VALUES (1, 5), (2, 6);
SELECT orders.a, orders.b FROM ~_other.orders JOIN orders USING (id) ORDER BY 1;
SELECT orders.* FROM ~_other.orders JOIN orders USING (id) ORDER BY 1;
SELECT orders.id FROM ~_other.orders, orders; -- error
UPDATE ~_other.orders JOIN orders USING (id) SET orders.a = orders.b;
DELETE orders FROM orders JOIN ~_other.orders ON orders.id = ~_other.orders.id; -- error
DELETE orders FROM ~_other.orders JOIN orders USING (id) WHERE b = 5;
DELETE FROM orders USING ~_other.orders, orders WHERE ~_other.orders.id = ~.orders.id;
DELETE orders FROM ~_other.orders; -- error
DELETE orders FROM ~_other.items orders, orders; -- error
DELETE ~_other.x FROM ~_other.items x; -- error
DELETE orders, orders FROM orders; -- error
DELETE items FROM ~_other.items items;
DELETE ~_other.orders FROM orders, ~_other.orders WHERE b = 6;
SELECT * FROM orders ORDER BY id;
SELECT * FROM ~_other.orders ORDER BY id;
SELECT COUNT(*) FROM orders, (SELECT 1) orders;
SELECT COUNT(*) FROM orders x, ~_other.orders x;
SELECT COUNT(*) FROM orders x, orders x; -- error
