-- An alias is a key of its own, so it is NULL in the subtotals that roll it up.
CREATE TABLE orders (id INT PRIMARY KEY, region INT, shop INT, total INT);
INSERT INTO orders VALUES (1, 10, 20, 5), (2, 11, 21, 7);
SELECT region, shop, region AS tax_region, SUM(total) FROM orders GROUP BY region, shop, tax_region WITH ROLLUP;
SELECT region, shop, region AS tr, SUM(total) FROM orders WHERE id=1 GROUP BY tr, shop, region WITH ROLLUP;
SELECT region AS tr, shop, region, SUM(total) FROM orders WHERE id=1 GROUP BY region, shop, tr WITH ROLLUP;
SELECT region AS tr, shop, region AS t2, region+0, SUM(total), GROUPING(region) FROM orders WHERE id=1 GROUP BY t2, shop, tr WITH ROLLUP;
SELECT region+1 AS a, shop, region+1 AS b, SUM(total) FROM orders WHERE id=1 GROUP BY a, shop, b WITH ROLLUP;
SELECT region, shop, SUM(total) FROM orders WHERE id=1 GROUP BY region, shop, region WITH ROLLUP;
SELECT region, shop, region, SUM(total) FROM orders WHERE id=1 GROUP BY 1,2,3 WITH ROLLUP;
SELECT region AS a, shop, region AS b, SUM(total) FROM orders WHERE id=1 GROUP BY region, shop WITH ROLLUP;
SELECT *, region AS tr FROM orders WHERE id = 1 GROUP BY tr, id, shop, total, region WITH ROLLUP;
