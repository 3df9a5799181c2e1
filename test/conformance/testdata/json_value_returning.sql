-- MySQL's dumps have this clause in each JSON_VALUE.
CREATE TABLE events (id INT PRIMARY KEY, payload JSON, kind VARCHAR(20) AS (json_value(`payload`, _utf8mb4'$.kind' returning char(512))), CONSTRAINT known CHECK ((json_value(`payload`, _utf8mb4'$.kind' returning char(512)) <> _utf8mb4'a')));
INSERT INTO events (id, payload) VALUES (1, '{"kind": "paid"}'), (2, '{"kind": "A"}'), (3, '{}');
INSERT INTO events (id, payload) VALUES (4, '{"kind": "a"}'); -- error
CREATE VIEW kinds AS select json_value(`events`.`payload`, '$.kind' returning char(512)) AS `kind` from `events`;
SELECT id, kind FROM events ORDER BY id;
SELECT * FROM kinds ORDER BY kind;
SELECT id FROM events WHERE JSON_VALUE(payload, '$.kind' RETURNING CHAR(512)) = 'paid';
