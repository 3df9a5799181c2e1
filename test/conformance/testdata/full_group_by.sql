CREATE TABLE sellers (id INT PRIMARY KEY, name VARCHAR(20), code VARCHAR(9) NOT NULL UNIQUE, email VARCHAR(20) UNIQUE, region INT, joined DATETIME);
INSERT INTO sellers VALUES (1, 'Ada', 'a', 'a@x', 1, '2030-01-01'), (2, 'Bo', 'b', NULL, 1, '2030-01-02'), (3, 'Cy', 'c', NULL, 2, '2031-01-01');
CREATE TABLE orders (seller_id BIGINT, id INT, total DECIMAL(8,2), code VARCHAR(9), PRIMARY KEY (seller_id, id));
INSERT INTO orders VALUES (1, 1, 10, 'a'), (1, 2, 20, 'a'), (2, 1, 30, 'b');
CREATE TABLE notes (a INT, b INT);
-- A plan that was compiled without the mode is not reused with it.
SELECT a, b FROM notes WHERE a > 1 GROUP BY a;
SELECT a, b FROM notes WHERE a > 2 GROUP BY a;
SELECT a, b FROM notes WHERE a > 3 GROUP BY a;
SET sql_mode = 'ONLY_FULL_GROUP_BY,STRICT_ALL_TABLES';
SELECT a, b FROM notes WHERE a > 4 GROUP BY a; -- error
SELECT a, b FROM notes GROUP BY a; -- error
SELECT * FROM notes GROUP BY a; -- error
SELECT * FROM notes GROUP BY a, b;
SELECT name, COUNT(*) FROM sellers; -- error
SELECT COUNT(*) FROM sellers ORDER BY name;
SELECT name, COUNT(*) FROM sellers WHERE id = 1;
SELECT region FROM sellers GROUP BY region ORDER BY name; -- error
SELECT region FROM sellers GROUP BY region ORDER BY MAX(name);
SELECT region, ANY_VALUE(name) IS NULL FROM sellers GROUP BY region ORDER BY 1;
SELECT region AS r, COUNT(*) AS n FROM sellers GROUP BY r HAVING n > 0 ORDER BY r + 1;
INSERT INTO notes SELECT region, id FROM sellers GROUP BY region; -- error
-- Expressions as keys.
SELECT id + 1 FROM sellers GROUP BY sellers.id + 1 ORDER BY (id + 1);
SELECT id + 1 FROM sellers GROUP BY sellers.id + 2 ORDER BY (id + 1); -- error
SELECT id FROM sellers GROUP BY id + 1; -- error
SELECT YEAR(joined) AS y, COUNT(*) FROM sellers GROUP BY y ORDER BY YEAR(joined);
SELECT DATE_FORMAT(joined, '%Y'), COUNT(*) FROM sellers GROUP BY DATE_FORMAT(joined, '%Y') ORDER BY 1;
SELECT DATE_FORMAT(joined, '%d'), COUNT(*) FROM sellers GROUP BY DATE_FORMAT(joined, '%Y') ORDER BY 1; -- error
SELECT CASE WHEN id > 1 THEN 'x' ELSE name END, COUNT(*) FROM sellers GROUP BY 1 ORDER BY 1;
SELECT (SELECT COUNT(*) FROM orders WHERE seller_id = s.id) AS n FROM sellers s GROUP BY n ORDER BY n;
-- Unique keys.
SELECT * FROM sellers GROUP BY id ORDER BY name;
SELECT name FROM sellers GROUP BY code ORDER BY 1;
SELECT name FROM sellers GROUP BY email; -- error
SELECT name FROM sellers WHERE email IS NOT NULL GROUP BY email;
SELECT total FROM orders GROUP BY id; -- error
SELECT total FROM orders WHERE seller_id = 1 GROUP BY id ORDER BY 1;
SELECT total FROM orders WHERE seller_id = '1' GROUP BY id ORDER BY 1;
SELECT total FROM orders WHERE seller_id IN (1) GROUP BY id ORDER BY 1;
SELECT total FROM orders WHERE (seller_id, id) = (1, 2) GROUP BY code;
SELECT total FROM orders WHERE seller_id = 1 OR seller_id = 2 GROUP BY id; -- error
SELECT joined, COUNT(*) FROM sellers WHERE joined = '2030-01-01' GROUP BY region;
-- Joins.
SELECT s.name, SUM(total) FROM orders o JOIN sellers s ON s.id = o.seller_id GROUP BY o.seller_id ORDER BY 1;
SELECT s.name, SUM(total) FROM orders o JOIN sellers s USING (code) GROUP BY o.code ORDER BY 1;
SELECT s.name, SUM(total) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id GROUP BY o.seller_id ORDER BY 1;
SELECT s.name, SUM(total) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id AND o.total > 10 GROUP BY o.seller_id; -- error
SELECT s.name, SUM(total) FROM sellers s LEFT JOIN orders o ON s.id = o.seller_id GROUP BY s.id ORDER BY 1;
SELECT s.name, SUM(total) FROM sellers s LEFT JOIN orders o ON s.id = o.seller_id GROUP BY o.seller_id; -- error
SELECT s.name, SUM(total) FROM sellers s LEFT JOIN orders o ON s.id = o.seller_id WHERE total > 0 GROUP BY o.seller_id ORDER BY 1;
SELECT s.name, o.total FROM sellers s JOIN orders o ON s.id = o.seller_id GROUP BY s.id; -- error
-- Derived and common tables.
SELECT d.name FROM (SELECT id, name FROM sellers) d GROUP BY d.id ORDER BY 1;
SELECT d.name FROM (SELECT region, name FROM sellers) d GROUP BY d.region; -- error
SELECT d.half FROM (SELECT id, region / 2 AS half FROM sellers) d GROUP BY d.id ORDER BY 1;
WITH d AS (SELECT seller_id, SUM(total) AS t FROM orders GROUP BY seller_id) SELECT s.name, d.t FROM sellers s LEFT JOIN d ON d.seller_id = s.id GROUP BY s.id ORDER BY 1;
SELECT d.n FROM (SELECT YEAR(joined) AS y, COUNT(*) AS n FROM sellers GROUP BY YEAR(joined)) d GROUP BY d.y ORDER BY 1;
SELECT d.n FROM (SELECT region, id, COUNT(*) AS n FROM sellers GROUP BY region, id) d GROUP BY d.region; -- error
SELECT d.name FROM (SELECT id, name FROM sellers UNION ALL SELECT id, code FROM sellers) d GROUP BY d.id; -- error
-- Subqueries and windows.
SELECT (SELECT COUNT(*) FROM orders WHERE seller_id = s.id) FROM sellers s GROUP BY region; -- error
SELECT (SELECT COUNT(*) FROM orders WHERE seller_id = s.region) FROM sellers s GROUP BY region ORDER BY 1;
SELECT (SELECT MAX(s.id)) FROM sellers s GROUP BY region ORDER BY 1;
SELECT (SELECT SUM(total) + s.id + seller_id FROM orders WHERE seller_id = s.id) FROM sellers s ORDER BY id;
SELECT region, RANK() OVER (ORDER BY SUM(id), region) FROM sellers GROUP BY region ORDER BY 1;
SELECT region, RANK() OVER (ORDER BY name) FROM sellers GROUP BY region; -- error
SELECT name, COUNT(*) OVER () FROM sellers ORDER BY 1;
-- DISTINCT with ORDER BY.
SELECT DISTINCT region FROM sellers ORDER BY name; -- error
SELECT DISTINCT region FROM sellers ORDER BY -sellers.region;
SELECT DISTINCT * FROM sellers s ORDER BY s.name;
SELECT DISTINCT YEAR(joined) FROM sellers ORDER BY YEAR(joined);
SELECT DISTINCT region FROM sellers GROUP BY id ORDER BY COUNT(*); -- error
SELECT DISTINCT COUNT(*) FROM sellers GROUP BY region ORDER BY COUNT(*);
SELECT DISTINCT region FROM sellers GROUP BY region ORDER BY COUNT(*);
SELECT DISTINCT YEAR(joined) FROM sellers GROUP BY YEAR(joined) ORDER BY COUNT(*);
SELECT DISTINCT region FROM sellers GROUP BY region, name ORDER BY COUNT(*); -- error
-- Clauses that cannot change the result of a subquery.
SELECT id FROM sellers s WHERE EXISTS (SELECT o.* FROM orders o WHERE o.seller_id = s.id GROUP BY o.code) ORDER BY id;
SELECT id FROM sellers WHERE EXISTS (SELECT total FROM orders GROUP BY code HAVING COUNT(*) > 1); -- error
SELECT id FROM sellers WHERE id IN (SELECT DISTINCT seller_id FROM orders ORDER BY total) ORDER BY id;
SELECT id FROM sellers WHERE id IN (SELECT seller_id FROM orders GROUP BY seller_id ORDER BY total) ORDER BY id;
SELECT (SELECT seller_id FROM orders GROUP BY seller_id ORDER BY total LIMIT 1); -- error
SELECT * FROM (SELECT seller_id FROM orders GROUP BY seller_id ORDER BY total) d; -- error
-- Synonyms.
CREATE TABLE documents (id INT PRIMARY KEY, body JSON);
SELECT body->>'$.a' FROM documents GROUP BY JSON_UNQUOTE(JSON_EXTRACT(body, '$.a'));
SELECT body->>'$.b' FROM documents GROUP BY JSON_UNQUOTE(JSON_EXTRACT(body, '$.a')); -- error
SELECT joined + INTERVAL 1 DAY FROM sellers GROUP BY DATE_ADD(joined, INTERVAL 1 DAY) ORDER BY 1;
SELECT INTERVAL 1 DAY + joined FROM sellers GROUP BY ADDDATE(joined, 1) ORDER BY 1;
SELECT joined + INTERVAL 1 DAY FROM sellers GROUP BY DATE_SUB(joined, INTERVAL 1 DAY); -- error
SELECT SUBSTR(LCASE(name), 1, 2) FROM sellers GROUP BY SUBSTRING(LOWER(name), 1, 2) ORDER BY 1;
SELECT UCASE(name) FROM sellers GROUP BY LOWER(name); -- error
-- A function that rejects NULL makes an outer join an inner one.
SELECT s.name, COUNT(*) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id AND o.code = 'a' WHERE s.name LIKE 'a%' GROUP BY o.seller_id;
SELECT s.name, COUNT(*) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id AND o.code = 'a' WHERE s.name NOT LIKE 'b%' GROUP BY o.seller_id;
SELECT s.name, COUNT(*) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id AND o.code = 'a' WHERE LOWER(s.name) = 'ada' GROUP BY o.seller_id;
SELECT s.name, COUNT(*) FROM orders o LEFT JOIN sellers s ON s.id = o.seller_id AND o.code = 'a' WHERE COALESCE(s.name, 'a') LIKE 'a%' GROUP BY o.seller_id; -- error
SET sql_mode = 'ANSI';
SELECT b FROM notes GROUP BY a; -- error
SET sql_mode = 'STRICT_ALL_TABLES';
SELECT a FROM notes GROUP BY b;
-- The order of an operand of a set operation does not matter, nor do the values under EXISTS.
SET sql_mode = 'ONLY_FULL_GROUP_BY';
CREATE TABLE operand (id INT PRIMARY KEY, a INT, b INT);
INSERT INTO operand VALUES (1, 1, 1), (2, 1, 2), (3, 2, 3);
(SELECT a FROM operand GROUP BY a ORDER BY b) UNION SELECT 5 ORDER BY 1;
SELECT 2 INTERSECT (SELECT DISTINCT a FROM operand ORDER BY b);
(SELECT a FROM operand GROUP BY a ORDER BY b) ORDER BY 1;
(SELECT a FROM operand GROUP BY a ORDER BY b) LIMIT 1; -- error
SELECT 5 UNION (SELECT a FROM operand GROUP BY a ORDER BY b LIMIT 1); -- error
SELECT 5 UNION SELECT b FROM operand GROUP BY a; -- error
SELECT EXISTS (SELECT b FROM operand GROUP BY a UNION SELECT 1);
-- Synonyms, negations, and a nullable unique key of a derived table.
SET sql_mode = 'ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES';
CREATE TABLE buyers (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE, name VARCHAR(9), tier INT NOT NULL);
CREATE TABLE visits (id INT PRIMARY KEY, email VARCHAR(9), pages INT);
INSERT INTO buyers VALUES (1, 'a', 'x', 0), (2, NULL, 'y', 1), (3, NULL, 'z', 0);
INSERT INTO visits VALUES (1, 'a', 5), (2, NULL, 6), (3, 'a', 7);
SELECT MOD(pages, 2), COUNT(*) FROM visits GROUP BY pages % 2 ORDER BY 1;
SELECT MOD(2, pages) FROM visits GROUP BY pages % 2 -- error
SELECT v.id, b.name FROM visits v JOIN (SELECT * FROM buyers) b ON b.email = v.email GROUP BY v.id ORDER BY 1;
SELECT v.id, b.name FROM visits v LEFT JOIN (SELECT * FROM buyers) b ON b.email = v.email GROUP BY v.id ORDER BY 1;
SELECT b.name FROM (SELECT * FROM buyers) b GROUP BY b.email -- error
SELECT b.name FROM (SELECT * FROM buyers) b LEFT JOIN visits v ON b.email = v.email GROUP BY b.email -- error
SELECT tier, name FROM buyers WHERE NOT tier GROUP BY name ORDER BY name;
SELECT tier FROM buyers WHERE tier GROUP BY name -- error
SELECT name FROM buyers WHERE email NOT IN ('p', 'q') GROUP BY email;
