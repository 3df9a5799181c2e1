-- A text column gets the digits of a computed decimal, without padding to the scale of its type.
CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(5,2), a VARCHAR(40), b VARCHAR(40), c CHAR(40), d VARBINARY(40), e TEXT);
INSERT INTO t VALUES (1, 1, 1.50 * 0, 1.50 - 1.5, 0.00 + 0.0, -0.00, 1.50 * 2);
SELECT * FROM t;
UPDATE t SET a = price * 0, b = price - price, c = price + -price, d = price % 1, e = -price * 0 + 1 WHERE id = 1;
SELECT * FROM t;
UPDATE t SET a = COALESCE(2.5, price), b = -IF(id, 2.5, price), c = ABS(COALESCE(2, price)), d = GREATEST(2.5, price), e = -price WHERE id = 1;
SELECT * FROM t;
SELECT price * 0, CONCAT(price * 0), CAST(price - price AS CHAR), JSON_ARRAY(price * 0 + 1), (price * 0 + 1) / 3 FROM t;
