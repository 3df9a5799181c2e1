-- A user variable keeps the collation of a string. The queries share a plan, but are prepared separately,
-- because a prepared statement of MySQL keeps the first type of a variable.
CREATE TABLE coupons (id INT PRIMARY KEY, code VARCHAR(20), token VARCHAR(20) COLLATE utf8mb4_bin, KEY (code));
INSERT INTO coupons VALUES (1, 'sale', 'sale'), (2, 'SALE', 'SALE'), (3, 'x', 'x');
SET @code = 'sale';
SELECT id FROM coupons WHERE code = @code AND id < 10 ORDER BY id;
SELECT id FROM coupons WHERE token = @code ORDER BY id;
SET @code = 'sale' COLLATE utf8mb4_bin;
SELECT id FROM coupons WHERE code = @code AND id < 11 ORDER BY id;
SET @code = BINARY 'sale';
SELECT id FROM coupons WHERE code = @code AND id < 12 ORDER BY id;
SET @code = 'sale' COLLATE utf8mb4_unicode_ci;
SELECT id FROM coupons WHERE code = @code AND id < 13 ORDER BY id; -- error
SET @code = (SELECT token FROM coupons WHERE id = 1), @latin = CONVERT('é' USING latin1);
SET @copy = @code;
SELECT @copy = 'SALE', COLLATION(@copy), HEX(@latin), @copy = 'SALE' COLLATE utf8mb4_general_ci;
DELETE FROM coupons WHERE code IN (@code, 'y');
SELECT id FROM coupons ORDER BY id;
-- It keeps the digits of a quotient.
SET @rate = (SELECT AVG(id = 2) / 3 FROM coupons), @sum = (SELECT 1) / 3;
SELECT @rate, @sum;
SET @weight = CAST(1.1 AS FLOAT), @angle = PI();
SELECT @weight, @angle;
-- SET has no rows to aggregate, also beside a subquery.
SET @a = COUNT(*), @b = (SELECT 1); -- error
SET @a = SUM((SELECT 1)); -- error
SET @a = ROW_NUMBER() OVER (), @b = (SELECT 1); -- error
SET @a = (SELECT COUNT(*)), @b = (SELECT 1);
SELECT @a, @b;
