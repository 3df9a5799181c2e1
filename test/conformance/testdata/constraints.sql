-- json_valid keeps the text as it is, and refuses other text in every kind of write.
CREATE TABLE t (id INT PRIMARY KEY, document LONGTEXT CHECK (json_valid(document)), n INT UNSIGNED, CONSTRAINT positive CHECK (n >= 0), UNIQUE KEY u (n), KEY k (n, id));
INSERT INTO t VALUES (1, '{"total":19.90,"id":123456789012345678901234}', 1), (2, NULL, 2);
INSERT INTO t VALUES (3, '{', 3); -- error
UPDATE t SET document = CONCAT(document, 'x') WHERE id = 1; -- error
UPDATE t SET document = 'x'; -- error
INSERT INTO t VALUES (1, '1', 1) ON DUPLICATE KEY UPDATE document = ''; -- error
SELECT * FROM t ORDER BY id;
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE() ORDER BY 1;
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_schema = DATABASE() ORDER BY 2, 1;
-- Each DROP names one kind of object.
ALTER TABLE t DROP FOREIGN KEY u; -- error
ALTER TABLE t DROP CHECK u; -- error
ALTER TABLE t DROP CONSTRAINT k; -- error
ALTER TABLE t DROP INDEX positive; -- error
ALTER TABLE t ALTER INDEX missing INVISIBLE; -- error
ALTER TABLE t ADD CONSTRAINT positive CHECK (n >= 0); -- error
INSERT INTO t VALUES (3, NULL, 1); -- error
ALTER TABLE t DROP CONSTRAINT u, DROP CONSTRAINT positive, DROP CHECK t_chk_1;
INSERT INTO t VALUES (3, '{', 1);
CREATE TABLE nullable_key (id INT NULL PRIMARY KEY); -- error
-- A failed statement applies none of its clauses.
ALTER TABLE t ADD COLUMN token INT NOT NULL UNIQUE; -- error
ALTER TABLE t DROP COLUMN document, ADD UNIQUE KEY (n), RENAME TO renamed; -- error
ALTER TABLE t DROP COLUMN document, RENAME TO missing_database.t; -- error
SELECT * FROM t ORDER BY id;
ALTER TABLE t RENAME TO renamed, ADD COLUMN m INT DEFAULT 4, ADD KEY (m), DROP INDEX k;
SELECT * FROM renamed WHERE m = 4 ORDER BY id;
-- The constraint refuses whatever JSON_VALID refuses.
CREATE TABLE documents (id INT PRIMARY KEY, document LONGTEXT CHECK (json_valid(document)));
INSERT INTO documents VALUES (1, '"\\ud83c\\udf81"'), (2, '[1e99]');
INSERT INTO documents VALUES (3, '"\\ud83c"'); -- error
INSERT INTO documents VALUES (4, '[1e999]'); -- error
UPDATE documents SET document = '[1e999]' WHERE id = 2; -- error
SELECT * FROM documents ORDER BY id;
-- Generated names follow the name of their table, and continue after the highest number.
CREATE TABLE a (id INT PRIMARY KEY, m INT UNSIGNED CHECK (m >= 0), n INT UNSIGNED CHECK (n >= 0), CONSTRAINT explicit CHECK (n >= 0));
RENAME TABLE a TO b;
ALTER TABLE b DROP CHECK b_chk_1;
ALTER TABLE b ADD CHECK (m >= 0);
ALTER TABLE b ADD COLUMN o INT, RENAME TO c;
CREATE TABLE a (id INT PRIMARY KEY, o INT UNSIGNED CHECK (o >= 0));
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE() ORDER BY 1;
