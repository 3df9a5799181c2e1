CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), label VARCHAR(20) COLLATE utf8mb4_unicode_ci, details TEXT);
INSERT INTO t (id, name) VALUES (1, 'a%'), (2, 'ab'), (3, 'a\\b'), (4, 'a\0'), (5, 'a '), (6, 'AB'), (7, NULL);
UPDATE t SET label = name, details = JSON_ARRAY(name);
-- ESCAPE NULL is the default, ESCAPE '' is NUL, and a final escape character is a literal.
SELECT name LIKE 'a\\%' ESCAPE NULL, name NOT LIKE 'a%' ESCAPE NULLIF(1, 1), name LIKE 'a\\%' ESCAPE '', name LIKE 'a\0%' ESCAPE '' FROM t ORDER BY id;
SELECT name LIKE 'a%' ESCAPE '%', name LIKE 'a%%' ESCAPE '%', name LIKE 'a_' ESCAPE '_' FROM t ORDER BY id;
SELECT NULL LIKE 'a' ESCAPE 'ab'; -- error
-- A space does not match a character that the collation ignores.
SELECT label LIKE 'a\0%', label LIKE 'a ', LOCATE('a ', label) FROM t ORDER BY id;
-- JSON_SEARCH compares with utf8mb4_bin, unless the pattern has a higher coercibility.
SELECT JSON_SEARCH(details, 'one', 'ab'), JSON_SEARCH(details, 'one', 'ab' COLLATE utf8mb4_general_ci), JSON_SEARCH('["ab"]', 'one', name) FROM t ORDER BY id;
SELECT JSON_SEARCH(details, 'one', 'a\\%', NULL), JSON_SEARCH(details, 'one', 'a\\%', '') FROM t ORDER BY id;
SELECT JSON_SEARCH('["a"]', 'one', 'a', 'ab'); -- error
-- Adjacent literals of a regular expression match under full case folding.
CREATE TABLE texts (id INT PRIMARY KEY, content VARCHAR(20));
CREATE TABLE patterns LIKE texts;
INSERT INTO texts VALUES (1, 'ss'), (2, 'ß'), (3, 'Straße'), (4, 'STRASSE'), (5, 'sß'), (6, 'oﬃce'), (7, 'oﬀice'), (8, 'İ'), (9, 'i');
INSERT INTO patterns VALUES (1, 'SS'), (2, 's$'), (3, '[s]s'), (4, 's{2}'), (5, 'sss?'), (6, '(s)s'), (7, '^.$'), (8, '[ß]'), (9, '^ß+$'), (10, 'ßs');
INSERT INTO patterns VALUES (11, '\\x73s'), (12, '\\Qs\\Es'), (13, '(?-i)ss'), (14, '(?-i:S)traSSe'), (15, '(?i)ẞ'), (16, 'OFFICE'), (17, '^i'), (18, '(?<Name>ss)');
SELECT t.content REGEXP p.content, REGEXP_LIKE(t.content, p.content, 'c') FROM patterns p, texts t ORDER BY p.id, t.id;
SELECT id FROM texts WHERE content REGEXP 'STRASSE' ORDER BY id;
