-- The definitions of prefix indexes, and duplicates in them.
CREATE TABLE t (id INT PRIMARY KEY, url TEXT, email VARCHAR(255) NOT NULL, n INT, KEY by_url (url(20)), UNIQUE KEY by_email (email(3)));
SELECT index_name, column_name, sub_part FROM information_schema.statistics WHERE table_schema = '~' ORDER BY 2;
INSERT INTO t VALUES (1, REPEAT('u', 5000), 'abc1', 0);
INSERT INTO t VALUES (2, 'u', 'ABC2', 0); -- error
INSERT INTO t VALUES (2, 'u', 'abc2', 0) ON DUPLICATE KEY UPDATE n = n + 1, email = 'abc3';
SELECT id, email, n FROM t WHERE email = 'abc3';
SELECT id FROM t WHERE email = 'abc1';
SELECT id FROM t WHERE url = REPEAT('u', 5000);
REPLACE INTO t VALUES (3, 'u', 'abc4', 0);
SELECT * FROM t;
ALTER TABLE t ADD KEY (url); -- error
ALTER TABLE t ADD KEY (url(769)); -- error
ALTER TABLE t ADD KEY (n(1)); -- error
CREATE TABLE child (email VARCHAR(255), FOREIGN KEY (email) REFERENCES t (email)); -- error
ALTER TABLE t ADD KEY by_both (n, url(2)), MODIFY url MEDIUMTEXT;
ALTER TABLE t DROP url;
SELECT index_name, column_name, sub_part FROM information_schema.statistics WHERE table_schema = '~' ORDER BY 2;
