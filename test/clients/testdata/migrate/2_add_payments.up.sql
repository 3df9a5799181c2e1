-- A payment callback knows only its reference.
ALTER TABLE purchases ADD COLUMN payment_ref VARCHAR(64) UNIQUE, MODIFY status ENUM('new', 'paid') NOT NULL DEFAULT 'new';
ALTER TABLE purchases MODIFY id BIGINT NOT NULL AUTO_INCREMENT;
ALTER TABLE products DROP COLUMN colour;
-- A file may end with a comment.
