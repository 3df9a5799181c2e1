CREATE TABLE products (seller INT, id INT, url VARCHAR(255), title VARCHAR(100), code VARCHAR(50), PRIMARY KEY (seller, id), KEY by_url (url(20)), KEY by_title (seller, title(5), code(3)), KEY by_code (code));
INSERT INTO products VALUES (1, 1, 'https://example.com/a', 'spring sale', 'abcd'), (1, 2, 'https://example.com/b', 'spring', 'abce');
ALTER TABLE products MODIFY url VARCHAR(300);
SELECT index_name, column_name, sub_part FROM information_schema.statistics WHERE table_schema = DATABASE() AND index_name LIKE 'by%' ORDER BY index_name, seq_in_index;
ALTER TABLE products MODIFY url VARCHAR(2000);
ALTER TABLE products MODIFY code VARCHAR(2000); -- error
ALTER TABLE products DROP code;
ALTER TABLE products MODIFY title TEXT;
SELECT index_name, column_name, sub_part FROM information_schema.statistics WHERE table_schema = DATABASE() AND index_name LIKE 'by%' ORDER BY index_name, seq_in_index;
INSERT INTO products VALUES (1, 3, REPEAT('x', 1500), REPEAT('y', 5000));
SELECT id FROM products WHERE url IN ('https://example.com/a', REPEAT('x', 1500)) ORDER BY id;
SELECT id FROM products WHERE seller = 1 AND title IN ('spring sale', REPEAT('y', 5000)) ORDER BY id;
DELETE FROM products WHERE url = 'https://example.com/b';
SELECT id FROM products WHERE seller = 1 AND title = 'spring';
-- A prefix goes when it covers its column.
CREATE TABLE tags (id INT PRIMARY KEY, a VARCHAR(50), b VARCHAR(50), KEY by_both (a(20), b(20)));
ALTER TABLE tags MODIFY a VARCHAR(10), MODIFY b INT;
SELECT column_name, sub_part FROM information_schema.statistics WHERE table_schema = DATABASE() AND index_name = 'by_both' ORDER BY seq_in_index;
-- The index serves a foreign key.
CREATE TABLE shops (id INT PRIMARY KEY);
CREATE TABLE pages (id INT PRIMARY KEY, shop_id INT, url VARCHAR(50), KEY by_shop (shop_id, url(5)), FOREIGN KEY (shop_id) REFERENCES shops (id) ON DELETE CASCADE);
INSERT INTO shops VALUES (1), (2);
INSERT INTO pages VALUES (1, 1, 'about us'), (2, 2, 'about them');
ALTER TABLE pages DROP INDEX by_shop; -- error
ALTER TABLE pages MODIFY url TEXT;
DELETE FROM shops WHERE id = 1;
SELECT * FROM pages;
