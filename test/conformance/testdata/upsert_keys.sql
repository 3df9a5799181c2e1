-- An upsert searches the keys without a nullable column first.
CREATE TABLE buyers (id INT PRIMARY KEY, email VARCHAR(20), login VARCHAR(20) NOT NULL, credit INT, UNIQUE KEY (email), UNIQUE KEY (login));
INSERT INTO buyers VALUES (1, 'a@x', 'ann', 0), (2, 'b@x', 'bob', 0);
INSERT INTO buyers VALUES (3, 'a@x', 'bob', 50) ON DUPLICATE KEY UPDATE credit = credit + VALUES(credit);
INSERT INTO buyers VALUES (3, 'b@x', 'ann', 5), (4, 'a@x', 'bob', 1) ON DUPLICATE KEY UPDATE credit = credit + VALUES(credit);
SELECT * FROM buyers ORDER BY id;
-- Otherwise it follows the text, also for UNIQUE on a column.
CREATE TABLE sellers (id INT PRIMARY KEY, tax_id INT NOT NULL, UNIQUE KEY (tax_id), shop_id INT NOT NULL UNIQUE, credit INT);
INSERT INTO sellers VALUES (1, 1, 1, 0), (2, 2, 2, 0);
INSERT INTO sellers VALUES (3, 1, 2, 50) ON DUPLICATE KEY UPDATE credit = VALUES(credit);
SELECT * FROM sellers ORDER BY id;
-- With IGNORE, it skips an update that would cause a duplicate.
CREATE TABLE orders (id INT PRIMARY KEY, payment INT, UNIQUE KEY (payment));
INSERT INTO orders VALUES (1, 11), (2, 12);
INSERT IGNORE INTO orders VALUES (1, 12), (3, 13), (2, 14) ON DUPLICATE KEY UPDATE payment = VALUES(payment);
INSERT IGNORE INTO orders VALUES (1, 20) ON DUPLICATE KEY UPDATE id = 2;
BEGIN;
INSERT IGNORE INTO orders VALUES (1, 13), (4, 15) ON DUPLICATE KEY UPDATE payment = VALUES(payment);
INSERT IGNORE INTO orders VALUES (1, 20) ON DUPLICATE KEY UPDATE id = 3;
COMMIT;
SELECT * FROM orders ORDER BY id;
-- A change of nullability keeps the order of keys that it makes alike.
CREATE TABLE members (id INT PRIMARY KEY, phone INT UNIQUE, login INT NOT NULL UNIQUE, visits INT);
INSERT INTO members VALUES (1, 1, 1, 0), (2, 2, 2, 0);
ALTER TABLE members MODIFY phone INT NOT NULL;
INSERT INTO members VALUES (9, 1, 2, 0) ON DUPLICATE KEY UPDATE visits = visits + 1;
SELECT * FROM members ORDER BY id;
-- Each ALTER TABLE sorts the keys again, starting from their previous order.
CREATE TABLE resorted (id INT PRIMARY KEY, phone INT UNIQUE, login INT NOT NULL, visits INT);
INSERT INTO resorted VALUES (1, 1, 1, 0), (2, 2, 2, 0);
ALTER TABLE resorted ADD UNIQUE (login);
ALTER TABLE resorted MODIFY phone INT NOT NULL;
INSERT INTO resorted VALUES (9, 1, 2, 0) ON DUPLICATE KEY UPDATE visits = visits + 1;
SELECT id, visits FROM resorted ORDER BY id;
ALTER TABLE resorted MODIFY login INT NULL;
ALTER TABLE resorted MODIFY phone INT NULL;
INSERT INTO resorted VALUES (9, 1, 2, 0) ON DUPLICATE KEY UPDATE visits = visits + 10;
SELECT id, visits FROM resorted ORDER BY id;
