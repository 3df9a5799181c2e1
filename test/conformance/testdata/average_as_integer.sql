-- An average that is read as an integer rounds a tie to even.
CREATE TABLE tasks (id INT PRIMARY KEY, team INT, duration BIGINT);
INSERT INTO tasks VALUES (1, 1, 2), (2, 1, 3), (3, 2, 3), (4, 2, 4), (5, 3, -2), (6, 3, -3), (7, 4, NULL);
SELECT CAST(AVG(duration) AS SIGNED), AVG(duration) | 0, REPEAT('a', AVG(duration)), CAST(AVG(duration) AS UNSIGNED) FROM tasks WHERE team = 1;
SELECT team, CAST(AVG(duration) AS SIGNED), CAST(AVG(duration) + 0 AS SIGNED), ROUND(AVG(duration)) FROM tasks GROUP BY team ORDER BY team;
SELECT CAST(AVG(duration) OVER (PARTITION BY team) AS SIGNED) FROM tasks ORDER BY id;
SELECT CAST(mean AS SIGNED), CAST((SELECT AVG(duration) FROM tasks WHERE team = 1) AS SIGNED) FROM (SELECT AVG(duration) AS mean FROM tasks WHERE team = 1) d;
-- Beside a window function, the average of a group is a decimal with the scale of its type.
SELECT team, SUM(CAST(AVG(duration) AS SIGNED)) OVER (ORDER BY team), CAST(AVG(duration) AS SIGNED) FROM tasks GROUP BY team ORDER BY team;
SELECT SUM(CAST(AVG(duration) AS DECIMAL(20,8))) OVER (), AVG(duration) * 3 FROM tasks WHERE id < 4 GROUP BY id > 0;
SELECT SUM(CAST(AVG(duration) AS SIGNED)) OVER () FROM tasks WHERE team = 1;
SELECT COUNT(*) OVER (), AVG(duration) * 3 FROM tasks WHERE id < 5 GROUP BY id < 4 HAVING AVG(duration) * 3 > 8;
