-- The delimiters overlap.
SELECT SUBSTRING_INDEX('a:::b', '::', -1), SUBSTRING_INDEX('a:::b', '::', -2), SUBSTRING_INDEX('aaaaa', 'aa', -2), SUBSTRING_INDEX('a:::b', '::', 1);
SELECT SUBSTRING_INDEX(BINARY 'a:::b', '::', -1), SUBSTRING_INDEX(CONVERT('a:::b' USING latin1), '::', -1), SUBSTRING_INDEX(1112, 11, -1);
