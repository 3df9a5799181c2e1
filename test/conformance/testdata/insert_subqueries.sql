-- Subqueries of an insert see the proposed row, and the rows that the statement has written.
CREATE TABLE rates (code CHAR(3) PRIMARY KEY, rate DECIMAL(6,2));
INSERT INTO rates VALUES ('USD', 0.90), ('GBP', 1.20);
CREATE TABLE prices (sku INT PRIMARY KEY, currency CHAR(3), amount DECIMAL(10,2));
INSERT INTO prices VALUES (1, 'USD', 10), (2, 'USD', 10), (3, 'USD', 10), (4, 'USD', 10);
INSERT INTO prices VALUES (1, 'GBP', 20), (2, 'USD', 30) ON DUPLICATE KEY UPDATE amount = VALUES(amount) * (SELECT rate FROM rates WHERE code = VALUES(currency));
INSERT INTO prices VALUES (3, 'GBP', 20), (4, 'GBP', 40) ON DUPLICATE KEY UPDATE amount = (SELECT (SELECT VALUES(amount) * rate) FROM rates WHERE code = 'GBP');
SELECT * FROM prices ORDER BY sku;
INSERT INTO prices SELECT sku, 'GBP', 1 FROM (SELECT 1 AS sku UNION SELECT 2 UNION SELECT 3 UNION SELECT 4) s ORDER BY sku ON DUPLICATE KEY UPDATE amount = (SELECT SUM(p.amount) FROM prices p WHERE p.sku <> prices.sku);
SELECT * FROM prices ORDER BY sku;
INSERT INTO prices (sku) VALUES (1) AS n ON DUPLICATE KEY UPDATE amount = n.amount; -- error
INSERT INTO prices (sku) VALUES (1) AS prices ON DUPLICATE KEY UPDATE amount = 1; -- error
INSERT INTO prices (sku) VALUES (1) ON DUPLICATE KEY UPDATE amount = VALUES(rates.amount); -- error
INSERT INTO prices (sku, amount) VALUES (9, VALUES(unknown_column)); -- error
CREATE TABLE images (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(1) UNIQUE, position INT);
INSERT IGNORE INTO images VALUES (NULL, 'a', (SELECT COUNT(*) FROM images i)), (NULL, 'a', 7), (NULL, 'b', (SELECT MAX(position) + 1 FROM images i)), (4, 'c', 8), (NULL, 'd', (SELECT id FROM images i WHERE name = 'b'));
SELECT *, LAST_INSERT_ID() FROM images ORDER BY id;
INSERT INTO images VALUES (20, 'e', (SELECT COUNT(*) FROM images i)), (21, 'a', 0); -- error
SELECT COUNT(*) FROM images;
