-- A view keeps reading the columns that its tables had at its creation.
CREATE TABLE a (id INT PRIMARY KEY, n INT, unused INT);
CREATE TABLE b (id INT PRIMARY KEY, m INT, unused_b INT);
CREATE TABLE c (n INT);
INSERT INTO a VALUES (1, 10, 0), (2, 20, 0);
INSERT INTO b VALUES (1, 5, 0), (3, 6, 0);
INSERT INTO c VALUES (1), (1);
CREATE VIEW natural_join AS SELECT id, m FROM a NATURAL JOIN b;
CREATE VIEW unqualified AS SELECT n, m FROM a JOIN b USING (id);
CREATE VIEW correlated AS SELECT id FROM a WHERE EXISTS (SELECT * FROM b WHERE m < n);
CREATE VIEW distinct_star AS SELECT DISTINCT * FROM c;
CREATE VIEW united AS SELECT n FROM a UNION SELECT * FROM c;
CREATE VIEW by_position AS SELECT * FROM c ORDER BY 1 DESC LIMIT 1;
CREATE VIEW inner_view AS SELECT id FROM b;
CREATE VIEW outer_view AS SELECT id FROM a NATURAL JOIN inner_view;
ALTER TABLE b ADD COLUMN n INT DEFAULT 0 FIRST;
ALTER TABLE c ADD COLUMN added INT DEFAULT 1 FIRST;
INSERT INTO c VALUES (2, 1), (0, 7);
CREATE OR REPLACE VIEW inner_view AS SELECT n, id FROM b;
SELECT * FROM natural_join ORDER BY 1;
SELECT * FROM unqualified ORDER BY 1;
SELECT * FROM correlated ORDER BY 1;
SELECT * FROM distinct_star ORDER BY 1;
SELECT * FROM united ORDER BY 1;
SELECT * FROM by_position;
SELECT * FROM outer_view ORDER BY 1;
-- Dropping a column invalidates exactly the views that read it.
CREATE VIEW shadowed AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE n = 0);
ALTER TABLE b DROP COLUMN unused_b, DROP COLUMN n;
SELECT * FROM natural_join ORDER BY 1;
SELECT * FROM correlated ORDER BY 1;
SELECT * FROM shadowed; -- error
ALTER TABLE b ADD COLUMN n INT DEFAULT 0;
SELECT * FROM shadowed ORDER BY 1;
-- A number is read as a date beside a column that MySQL materializes.
CREATE TABLE events (id INT PRIMARY KEY, at DATETIME);
INSERT INTO events VALUES (1, '2024-01-01 23:00:00'), (2, '2024-01-02'), (3, '2024-01-03');
CREATE VIEW latest AS SELECT id, MAX(at) AS at FROM events GROUP BY id;
SELECT id FROM latest WHERE at < 20240102 ORDER BY id;
SELECT id FROM latest WHERE 20240102 = at ORDER BY id;
SELECT id FROM latest WHERE at BETWEEN 20240101 AND 20240102 ORDER BY id;
SELECT id FROM latest WHERE at BETWEEN '2024-01-01' AND '2024-01-02' ORDER BY id;
SELECT id FROM latest WHERE at IN (20240102, 20240103) ORDER BY id;
SELECT id FROM (SELECT * FROM events UNION ALL SELECT * FROM events) e WHERE at >= 20240103 ORDER BY id;
