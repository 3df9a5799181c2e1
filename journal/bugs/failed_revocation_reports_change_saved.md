# A failed revocation reported that its change was saved

- **Found by:** A model that did not write the code, trying the [fix for a repeated REVOKE](repeated_revoke_hides_unconfirmed_revocation.md), which caused it.
- **Symptom:** During an upgrade or without a majority of stores, `DROP USER a, missing` gave 1180, "the change is saved", and `a` kept its access.
- **Cause:** The statement returned the error of saving the unchanged accounts.
- **Fix:** It gives 1213, "not applied". Error 1269 now needs the confirmation too.
- **Test:** `TestRepeatedRevocationReportsThatItIsUnconfirmed` in `test/clients`.
