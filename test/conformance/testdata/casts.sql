CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(40), terms JSON, state ENUM('10', '[1]', 'new'), created DATETIME(6), opens TIME(6), closes TIME);
INSERT INTO t (id, code, terms, state) VALUES (1, 'EU', '"2030-08-31 23:59:59.9999999"', '10'), (2, 'éééé', '"23:59:59.9999995"', '[1]'), (3, NULL, NULL, NULL);
-- Every cast to a binary string of a given length pads with zero bytes.
SELECT HEX(CAST(code AS CHAR(4) CHARACTER SET binary)), HEX(CONVERT(id, CHAR(3) BYTE)), HEX(CAST(code AS BINARY(3))) FROM t ORDER BY id;
SELECT HEX(CAST(code AS CHAR(3) ASCII)), CHARSET(CAST(code AS NCHAR)) FROM t ORDER BY id;
-- A fraction in JSON is truncated to microseconds. That of any other string is rounded.
SELECT CAST(terms AS DATE), CAST(terms AS DATETIME(6)), CAST(terms AS TIME(6)), MICROSECOND(terms), CAST(terms->>'$' AS DATE) FROM t ORDER BY id;
UPDATE t SET created = terms, opens = terms WHERE id = 1;
SELECT created, opens FROM t WHERE id = 1;
-- Only the whole seconds of a number have to be in the range of TIME.
SELECT CAST(8385959.1 AS TIME), CAST(-8385959.9 AS TIME(3)), CAST(8385959.1e0 AS TIME), CAST(8385959.9999999 AS TIME), CAST(8385960 AS TIME);
SELECT HOUR(8385959.1), MICROSECOND(8385959.1), CAST(-0.5 AS TIME(1)), CAST(59.9999999 AS TIME(6));
UPDATE t SET closes = CAST(8385959.1 AS TIME) WHERE id = 1;
UPDATE t SET closes = 8385959.1 WHERE id = 2; -- error
SELECT closes FROM t ORDER BY id;
-- An ENUM becomes a JSON string.
SELECT CONVERT(state, JSON), JSON_TYPE(CAST(state AS JSON)), JSON_ARRAY(state) FROM t ORDER BY id;
-- The IPv4 part of an IPv6 address can have leading zeros.
SELECT HEX(INET6_ATON('::ffff:010.001.002.003')), IS_IPV6('1:2:3:4:5:6:01.2.3.4'), IS_IPV6('::0001.2.3.4'), IS_IPV6('::00001'), IS_IPV6('::1.2.3.256'), IS_IPV4('001.2.3.4');
SET NAMES binary;
SELECT HEX(CAST('EU' AS CHAR(4)));
