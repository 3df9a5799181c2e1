-- An attribute that a type does not have is refused.
CREATE TABLE t (c INT(3,2)); -- error
CREATE TABLE t (c VARCHAR(5) UNSIGNED); -- error
CREATE TABLE t (c DATE(3)); -- error
CREATE TABLE t (c DATETIME(3,1)); -- error
CREATE TABLE t (c INT BINARY); -- error
CREATE TABLE t (c BLOB CHARACTER SET utf8mb4); -- error
CREATE TABLE t (c INT, KEY (c(2))); -- error
CREATE TABLE t (c VARCHAR(5), KEY (c(9))); -- error
-- A national type is Unicode, whatever the table's character set.
CREATE TABLE t (id INT PRIMARY KEY, a NCHAR(3), b NATIONAL VARCHAR(3), KEY (b(2))) CHARACTER SET latin1;
INSERT INTO t VALUES (1, 'Ж', '語');
SELECT * FROM t;
