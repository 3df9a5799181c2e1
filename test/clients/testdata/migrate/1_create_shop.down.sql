DROP TABLE IF EXISTS audit_log, purchases, products;
