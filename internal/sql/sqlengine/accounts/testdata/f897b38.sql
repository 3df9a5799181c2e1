CREATE USER clerk IDENTIFIED BY 'example';
CREATE USER admin@'10.%';
CREATE ROLE auditor;
GRANT SELECT ON audit.* TO auditor;
GRANT auditor TO clerk;
GRANT PROCESS, CREATE USER ON *.* TO admin@'10.%' WITH GRANT OPTION;
GRANT SELECT ON Sales.* TO clerk;
-- This release reports success and revokes nothing.
REVOKE SELECT ON Sales.* FROM clerk;
GRANT INSERT ON sales.* TO clerk;
GRANT UPDATE ON shop.Orders TO clerk;
