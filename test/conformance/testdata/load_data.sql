CREATE TABLE sellers (id INT PRIMARY KEY, code CHAR(1));
INSERT INTO sellers VALUES (1, 'a'), (2, 'b'), (3, 'c');
CREATE TABLE orders (id INT PRIMARY KEY, seller_id INT, quantity INT NOT NULL DEFAULT 2, total INT);
-- Subqueries read the fields of each record.
FILE "1\ta\n2\tb\n3\tc\n4\tz\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE orders (id, @code) SET seller_id = (SELECT id FROM sellers WHERE code = @code), total = (@code IN (SELECT code FROM sellers WHERE code <= @code)) + (SELECT COUNT(*) FROM sellers WHERE code < @code) * 10;
-- SET reads a default, and the last field of a variable.
FILE "5\t1\t250\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE orders (id, @price, @price) SET total = @price * quantity;
SELECT * FROM orders ORDER BY id;
-- IGNORE counts lines, whatever quotes and prefixes they have.
CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, a VARCHAR(20) NOT NULL, b VARCHAR(20) NOT NULL);
FILE "\"Spring sale\" orders\nx,y\n1,Ada\n2,\"Cy, Jr.\"\n3,Di\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE notes FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' IGNORE 2 LINES (a, b);
FILE "\"Spring\nsale\"\nx,y\n4,Ed\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE notes FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' IGNORE 3 LINES (a, b);
FILE "x,y\n>5,Flo\n>6,Gus\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE notes FIELDS TERMINATED BY ',' LINES STARTING BY '>' IGNORE 1 LINES (a, b);
FILE "\"x\n(EUR)\",y\r\n7,ring\ntwice\r\n8,\"a\r\nb\"\r\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE notes FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' LINES TERMINATED BY '\r\n' IGNORE 1 LINES (a, b);
-- Quoted or escaped empty strings are a record.
FILE "\"\",\"\"\n\" \",\" \"\n\\t,\\n\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE notes FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' (a, b);
SELECT HEX(a), HEX(b) FROM notes ORDER BY id;
-- The character set applies only to text.
CREATE TABLE tokens (id INT PRIMARY KEY, token VARBINARY(8), label VARCHAR(8), assigned VARBINARY(8), assigned_label VARCHAR(8));
FILE "1\t\xe9\xff\x81\x8d\t\xe9\x80\x81\x9d\t\xe9\x81\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE tokens CHARACTER SET latin1 (id, token, label, @v) SET assigned = @v, assigned_label = @v;
SELECT HEX(token), HEX(label), HEX(assigned), HEX(assigned_label) FROM tokens;
-- A quote that is also the escape character is doubled outside quoted fields too.
CREATE TABLE products (id INT PRIMARY KEY, a VARCHAR(20), b VARCHAR(20));
FILE "1,5\"\" disk,3\"\"\n2,a\"\"\"b,c\"\n3,\"\"\"\",\"\"\n4,\"a\"\"b\",\"c\"\"\"\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE products FIELDS TERMINATED BY ',' ENCLOSED BY '"' ESCAPED BY '"';
SELECT * FROM products ORDER BY id;
-- A binary column keeps a final CR, also through a variable and after \N.
CREATE TABLE secrets (id INT PRIMARY KEY, token BLOB);
FILE "1\tA\r\n2\tB\n3\t\\N\r\n4\t\\N\n5\t\r\n6\t\n7\tC\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE secrets;
LOAD DATA LOCAL INFILE 'f' INTO TABLE secrets (@id, @token) SET id = @id + 10, token = @token;
LOAD DATA LOCAL INFILE 'f' INTO TABLE secrets (@id, @Token) SET id = @id + 20, token = NULLIF(@token, '');
LOAD DATA LOCAL INFILE 'f' INTO TABLE secrets CHARACTER SET latin1 (@id, @token) SET id = @id + 30, token = CONCAT(UNHEX(@id), @token);
SELECT id, HEX(token) FROM secrets ORDER BY id;
-- An empty field is the empty member of an ENUM.
CREATE TABLE variants (id INT PRIMARY KEY, size ENUM('S', ''), fit ENUM('slim', '') NOT NULL);
FILE "1,,slim\n2,\"\",\"\"\n3,\\N,\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE variants FIELDS TERMINATED BY ',' ENCLOSED BY '"';
SELECT id, size + 0, fit + 0 FROM variants ORDER BY id;
-- A SET clause that removes the CR of a CRLF by its position receives that CR.
CREATE TABLE skus (id INT PRIMARY KEY, sku VARCHAR(20));
FILE "1\tsku-100\r\n2\tsku-205\r\n3\t\r\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE skus (id, @f) SET sku = LEFT(@f, CHAR_LENGTH(@f) - 1);
SELECT * FROM skus ORDER BY id;
DELETE FROM skus;
LOAD DATA LOCAL INFILE 'f' INTO TABLE skus (id, @f) SET sku = UPPER(SUBSTRING(@f FROM 2 FOR LENGTH(@f) - 3));
SELECT * FROM skus ORDER BY id;
DELETE FROM skus;
LOAD DATA LOCAL INFILE 'f' INTO TABLE skus (id, @f) SET sku = MID(UPPER(@f), 1, LOCATE('\r', @f) - 1);
SELECT * FROM skus ORDER BY id;
DELETE FROM skus;
LOAD DATA LOCAL INFILE 'f' INTO TABLE skus (id, sku) SET sku = SUBSTR(sku, -4, 3);
SELECT * FROM skus ORDER BY id;
DELETE FROM skus;
-- CHARACTER SET binary converts nothing.
CREATE TABLE legacy (id INT PRIMARY KEY, name VARCHAR(9) CHARACTER SET latin1, title VARCHAR(9), lowered VARCHAR(9), length INT, amount DECIMAL(5, 2), day DATE);
FILE "1\t\xc3\xa9\t\xc3\xa9\tA\xc3\xa9\t1.5\t2024-02-29\n2\t\xe9\x81\tb\tB\t2\t2024-03-01\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE legacy CHARACTER SET binary (id, name, title, @text, @amount, @day) SET lowered = LOWER(@text), length = CHAR_LENGTH(@text), amount = @amount, day = @day;
SELECT id, HEX(name), title, lowered, length, amount, day FROM legacy ORDER BY id;
SET character_set_results = latin1;
SELECT name, title, _utf8mb4 x'C581' FROM legacy ORDER BY id;
SET character_set_results = utf8mb4;
