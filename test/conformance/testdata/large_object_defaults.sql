-- The default of a TEXT or BLOB column is described as an expression. A JSON literal differs from MySQL: see quoted_defaults.txt in sqlengine.
CREATE TABLE notes (id INT PRIMARY KEY, a TEXT DEFAULT ('pending'), b TEXT DEFAULT (''), c LONGTEXT DEFAULT ('it''s \\ "\n\r\0\Z'), d JSON DEFAULT ('{"a": 1}'), e BLOB DEFAULT (X'00FF'), f JSON DEFAULT (JSON_ARRAY()), g TEXT DEFAULT (ABS(1)), h TEXT, i VARCHAR(9) DEFAULT 'pending');
SELECT column_default, extra FROM information_schema.columns WHERE table_schema = '~' AND table_name = 'notes' AND column_name <> 'd' ORDER BY ordinal_position;
-- Knex, Sequelize and TypeORM repeat that expression in quotes.
ALTER TABLE notes CHANGE e payload BLOB DEFAULT '0x00ff'; -- error
ALTER TABLE notes CHANGE g formula TEXT DEFAULT 'abs(1)'; -- error
ALTER TABLE notes CHANGE g formula TEXT DEFAULT ('abs(1)');
INSERT INTO notes (id) VALUES (1);
SELECT * FROM notes;
