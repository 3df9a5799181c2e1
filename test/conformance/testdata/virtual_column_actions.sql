CREATE TABLE couriers (id INT PRIMARY KEY);
CREATE TABLE orders (id INT PRIMARY KEY, courier_id INT, is_assigned INT AS (courier_id IS NOT NULL), label VARCHAR(20) AS (CONCAT(is_assigned, ':', courier_id)), KEY (is_assigned), FOREIGN KEY (courier_id) REFERENCES couriers (id) ON DELETE SET NULL ON UPDATE CASCADE);
INSERT INTO couriers VALUES (1), (2), (3);
INSERT INTO orders (id, courier_id) VALUES (10, 1), (11, 2), (12, 3), (13, 1);
DELETE FROM couriers WHERE id = 1;
UPDATE couriers SET id = 7 WHERE id = 2;
SELECT * FROM orders ORDER BY id;
-- MySQL 8.4.2 leaves its index of the virtual column outdated.
SELECT id FROM orders IGNORE INDEX (is_assigned) WHERE is_assigned = 0 ORDER BY id;
ALTER TABLE orders ADD doubled INT AS (courier_id * 2);
REPLACE INTO couriers VALUES (3);
SELECT * FROM orders ORDER BY id;
-- A stored column cannot read the key, also through a virtual one.
CREATE TABLE direct (id INT PRIMARY KEY, courier_id INT, copy INT AS (courier_id) STORED, FOREIGN KEY (courier_id) REFERENCES couriers (id) ON DELETE SET NULL); -- error
CREATE TABLE indirect (id INT PRIMARY KEY, courier_id INT, alias INT AS (courier_id), copy INT AS (alias) STORED, FOREIGN KEY (courier_id) REFERENCES couriers (id) ON DELETE SET NULL); -- error
-- The action has the session's time zone.
SET time_zone = '+08:00';
CREATE TABLE shifts (id INT PRIMARY KEY, courier_id INT, start TIMESTAMP NULL, label VARCHAR(40) AS (CONCAT_WS(' ', courier_id, start)), FOREIGN KEY (courier_id) REFERENCES couriers (id) ON DELETE SET NULL);
INSERT INTO shifts (id, courier_id, start) VALUES (1, 7, '2024-03-05 10:00:00');
DELETE FROM couriers WHERE id = 7;
SELECT * FROM shifts;
