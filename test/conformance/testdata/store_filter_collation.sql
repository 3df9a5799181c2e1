-- A condition has the same collation at the stores as at the router.
CREATE TABLE settings (id INT PRIMARY KEY, default_coupon VARCHAR(20) COLLATE utf8mb4_bin);
INSERT INTO settings VALUES (1, 'NONE');
CREATE TABLE orders (id INT PRIMARY KEY, coupon VARCHAR(20), token VARCHAR(20) COLLATE utf8mb4_bin, n INT);
INSERT INTO orders VALUES (1, 'sale', 'abc', 0), (2, 'SALE', 'ABC', 0), (3, NULL, NULL, 0);
SELECT id FROM orders WHERE CONCAT(coupon, '-1' COLLATE utf8mb4_bin) = 'sale-1' ORDER BY id;
SELECT id FROM orders WHERE IFNULL(token, '' COLLATE utf8mb4_general_ci) = 'abc' ORDER BY id;
SELECT id FROM orders WHERE IF(id > 0, coupon, '' COLLATE utf8mb4_bin) IN ('sale', 'x') ORDER BY id;
SELECT id FROM orders WHERE CASE WHEN id > 0 THEN coupon ELSE '' COLLATE utf8mb4_bin END BETWEEN 'a' AND 'z' ORDER BY id;
SELECT b.id FROM orders a JOIN orders b ON b.id = a.id + 1 WHERE COALESCE(b.coupon, a.token) = 'sale';
SELECT COUNT(*) FROM orders WHERE COALESCE(CONCAT(coupon, ''), (SELECT default_coupon FROM settings)) = 'sale';
UPDATE orders SET n = COALESCE(coupon, '' COLLATE utf8mb4_bin) = 'sale' WHERE id IN (1, 2);
INSERT INTO orders VALUES (2, 'SALE', '', 0) ON DUPLICATE KEY UPDATE n = n + 2 * (CONCAT(VALUES(coupon), '' COLLATE utf8mb4_bin) = 'sale');
DELETE FROM orders WHERE COALESCE(coupon, (SELECT default_coupon FROM settings)) = 'sale';
SELECT * FROM orders ORDER BY id;
