-- A copy numbers its constraints in the order of the original names.
CREATE TABLE t (id INT PRIMARY KEY, a TEXT, b TEXT, c TEXT, CONSTRAINT Z CHECK (json_valid(a)), CONSTRAINT y2 CHECK (json_valid(b)), CONSTRAINT y10 CHECK (json_valid(c)));
CREATE TABLE u LIKE t;
ALTER TABLE u DROP CHECK u_chk_1;
INSERT INTO u (id, c) VALUES (1, 'x');
INSERT INTO u (id, b) VALUES (2, 'x'); -- error
ALTER TABLE u DROP CHECK u_chk_2;
INSERT INTO u (id, b) VALUES (2, 'x');
INSERT INTO u (id, a) VALUES (3, 'x'); -- error
-- A dotless i is another letter than I.
CREATE TABLE v (id INT PRIMARY KEY, a TEXT, b TEXT, CONSTRAINT `ı` CHECK (json_valid(a)), CONSTRAINT `I` CHECK (json_valid(b)));
INSERT INTO v (id, b) VALUES (1, 'x'); -- error
