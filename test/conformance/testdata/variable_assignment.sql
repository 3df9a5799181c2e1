-- A select list assigns user variables for each returned row, from left to right.
CREATE TABLE t (id INT PRIMARY KEY, shop INT, amount DECIMAL(8,2), label VARCHAR(9));
INSERT INTO t VALUES (1, 1, 10.00, 'a'), (2, 1, 30.00, 'b'), (3, 2, 25.50, NULL), (4, 3, 5.00, 'c');
SET @n = 0, @total = 0.00, @previous = 0;
SELECT @n := @n + 1, id FROM t ORDER BY id DESC;
SELECT @n := @n + 1, id FROM t ORDER BY amount LIMIT 1, 2;
SELECT id, @total := @total + amount FROM t ORDER BY id;
SELECT @n, @total;
SELECT id, @n := IF(@previous = shop, @n + 1, 1), @previous := shop FROM t ORDER BY shop, id;
SELECT @i := @i + 1, id FROM t, (SELECT @i := 0) r ORDER BY id;
SELECT * FROM (SELECT @i := @i + 1 AS position, id FROM t, (SELECT @i := 0) r ORDER BY amount) d WHERE position > 2 ORDER BY id;
SELECT @highest := MAX(amount), @text := 'x', @quotient := 1 / 3, @day := DATE '2030-01-02' FROM t;
SELECT @highest, @text, @quotient, @day;
SELECT @label := label FROM t WHERE id = 2;
SELECT @label := label FROM t WHERE id = 9;
SELECT @label;
