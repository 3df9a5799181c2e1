ALTER TABLE purchases DROP COLUMN payment_ref;
ALTER TABLE products ADD COLUMN colour VARCHAR(10);
