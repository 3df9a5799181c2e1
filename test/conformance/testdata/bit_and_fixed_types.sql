-- The definitions of BIT, FLOAT(M,D) and DOUBLE(M,D) columns, and their files.
CREATE TABLE t (id INT PRIMARY KEY, a BIT NOT NULL DEFAULT 1, b BIT(9) DEFAULT b'101', d DOUBLE(8,2) UNSIGNED DEFAULT 1.5, f FLOAT(10,2) DEFAULT '0');
SELECT column_name, column_type, data_type, column_default, numeric_precision, numeric_scale, extra FROM information_schema.columns WHERE table_schema = '~' ORDER BY 1;
INSERT INTO t (id) VALUES (1);
INSERT INTO t VALUES (2, 0, 511, 999999.99, 99999999.99);
INSERT INTO t (id, a) VALUES (3, 2); -- error
INSERT INTO t (id, a) VALUES (3, '1'); -- error
INSERT INTO t (id, a) VALUES (3, -1); -- error
INSERT INTO t (id, d) VALUES (3, 999999.999); -- error
FILE "4\t\x01\t\x01\xff\t1.005\t2\n5\t\\0\t\\N\t3\t0.1\n"
LOAD DATA LOCAL INFILE 'f' INTO TABLE t CHARACTER SET binary;
ALTER TABLE t ADD c BIT(3) NOT NULL, ADD e DOUBLE(5,1) NOT NULL, ADD g BIT(8) DEFAULT 'A';
SELECT * FROM t ORDER BY id;
SELECT MAX(b), MIN(a), COALESCE(b, b) FROM t WHERE id = 1;
CREATE TABLE u (a BIT(65)); -- error
CREATE TABLE u (a BIT(0)); -- error
CREATE TABLE u (a BIT(8) PRIMARY KEY AUTO_INCREMENT); -- error
CREATE TABLE u (a DOUBLE(2,3)); -- error
CREATE TABLE u (a DOUBLE(256,3)); -- error
CREATE TABLE u (a FLOAT(40,31)); -- error
CREATE TABLE u (a BIT(16) PRIMARY KEY);
INSERT INTO u VALUES (1), ('AB');
SELECT * FROM u WHERE a = 0x4142;
