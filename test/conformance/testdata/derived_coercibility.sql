-- A column of a derived table or view keeps the coercibility of its expression.
CREATE TABLE vouchers (code VARCHAR(20) CHARACTER SET ascii COLLATE ascii_bin PRIMARY KEY);
INSERT INTO vouchers VALUES ('aB3x'), ('Ab3X'), ('k9Qz');
DELETE v FROM vouchers v JOIN (SELECT 'aB3x' AS code UNION ALL SELECT 'm2Lp') redeemed ON redeemed.code = v.code;
SELECT code FROM vouchers ORDER BY code;

CREATE TABLE buyers (id INT PRIMARY KEY, email VARCHAR(40));
CREATE TABLE events (id INT PRIMARY KEY, payload JSON);
INSERT INTO buyers VALUES (1, 'buyer@example.com');
INSERT INTO events VALUES (7, '{"email": "Buyer@example.com"}');
SELECT 'direct', COUNT(*) FROM events e JOIN buyers b ON b.email = e.payload->>'$.email';
CREATE VIEW event_emails AS SELECT id, payload->>'$.email' AS email FROM events;
SELECT 'view', COUNT(*) FROM event_emails e JOIN buyers b ON b.email = e.email;
-- A literal in a view yields to the collation of a column, such as the default one of a MySQL 8 dump.
CREATE TABLE orders (id INT PRIMARY KEY, state INT);
CREATE TABLE state_texts (label VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, description VARCHAR(20));
INSERT INTO orders VALUES (1, 1), (2, 0);
INSERT INTO state_texts VALUES ('paid', 'Ready to ship'), ('open', 'Awaiting payment');
CREATE VIEW order_labels AS SELECT id, IF(state = 1, 'paid', 'open') AS label FROM orders;
SELECT id, description FROM order_labels JOIN state_texts USING (label) ORDER BY id;
SELECT COUNT(*) FROM vouchers v JOIN (SELECT 'ab3x' COLLATE utf8mb4_general_ci AS code LIMIT 1) d ON d.code = v.code;
WITH codes AS (SELECT DISTINCT CONCAT('K9', 'QZ') AS code FROM buyers) SELECT COUNT(*) FROM vouchers WHERE code IN (SELECT code FROM codes);
SELECT COUNT(*) FROM vouchers v JOIN (SELECT MAX('K9QZ') AS code FROM buyers) d ON d.code = v.code;
SELECT COUNT(*) FROM vouchers WHERE code = (SELECT 'K9QZ' FROM buyers);
WITH RECURSIVE r (code) AS (SELECT 'K9QZ' UNION ALL SELECT code FROM r WHERE FALSE) SELECT COUNT(*) FROM r JOIN vouchers USING (code);
-- An aggregate keeps the coercibility of its operand, unless it is a column of a derived table.
CREATE TABLE tags (id INT PRIMARY KEY, exact VARCHAR(9) COLLATE utf8mb4_bin, folded VARCHAR(9) COLLATE utf8mb4_unicode_ci);
INSERT INTO tags VALUES (1, 'a', 'A'), (2, 'A', 'A');
SELECT id FROM tags WHERE exact = (SELECT MIN(folded COLLATE utf8mb4_unicode_ci) FROM tags) ORDER BY id;
SELECT id FROM tags WHERE folded = (SELECT MAX('a') FROM tags) ORDER BY id;
SELECT id, exact = MAX(folded COLLATE utf8mb4_unicode_ci) OVER () FROM tags ORDER BY id;
SELECT id FROM tags JOIN (SELECT MIN(folded COLLATE utf8mb4_unicode_ci) AS tag FROM tags) d ON exact = tag ORDER BY id;
SELECT id FROM tags JOIN (SELECT CONCAT(MIN(folded COLLATE utf8mb4_unicode_ci)) AS tag FROM tags) d ON exact = tag ORDER BY id;
SELECT id FROM tags JOIN (SELECT GROUP_CONCAT(DISTINCT folded COLLATE utf8mb4_unicode_ci) AS tag FROM tags) d ON exact = tag ORDER BY id;
SELECT id FROM tags JOIN (SELECT MAX(id) AS number FROM tags) d ON CONCAT(number, folded) = '2a' ORDER BY id;
