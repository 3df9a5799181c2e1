# Routers of f897b38 could not read `mysql.user` during the upgrade

**Found** by a model that did not write the code, which followed the changelog's steps with one old and one new router.

**Symptom.** After `CREATE USER` on the new router, the old one answered `value "1970-01-01 00:00:00" is outside of timestamp range`.

**Cause.** The first format of the accounts was written without the time of the password change.

**Fix.** It has the time 1, the lowest valid `TIMESTAMP`. The real one is not kept.

**Test.** `TestRevocationHoldsThroughAnUpgrade` reads the table through the old router.
