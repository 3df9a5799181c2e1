-- An UPDATE that restricts the unique index that it assigns visits the rows in that order.
CREATE TABLE items (id INT PRIMARY KEY, list INT NOT NULL, pos INT NOT NULL, note INT, UNIQUE KEY (list, pos));
INSERT INTO items VALUES (1, 1, 5, 0), (2, 1, 3, 0), (3, 1, 4, 0), (4, 1, 1, 0), (5, 2, -1, 0), (6, 2, -2, 0), (7, 2, -3, 0);
UPDATE items SET pos = pos - 1 WHERE list = 1 AND pos > 2;
UPDATE items SET pos = pos - 1 WHERE list = 1;
SELECT pos FROM items ORDER BY id;
-- An upsert cannot give a row the generated value of a later row.
CREATE TABLE codes (id INT AUTO_INCREMENT PRIMARY KEY, code INT, UNIQUE KEY (code));
INSERT INTO codes (code) VALUES (1);
INSERT INTO codes (code) VALUES (1), (2), (3) ON DUPLICATE KEY UPDATE id = VALUES(id) + 1; -- error
SELECT * FROM codes;
