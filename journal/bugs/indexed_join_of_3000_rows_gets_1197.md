# A joined write of 3,000 rows got 1197

- **Found by:** A model that did not write the code, running ordinary feed imports on this release and on 55885d9.
- **Symptom:** `UPDATE feed f JOIN products p` through `KEY (seller, sku)` exceeded the limit of scanned keys in every run. 55885d9 ran it, although not for 600 rows of one large seller.
- **Cause:** Each lookup in a non-unique local index pays for all hash vectors of its seller. 55885d9 replaced the lookups by one scan after 1,000 of them, which [an unreleased fix](small_statement_gets_1197.md) stopped under a lock.
- **Fix:** If merging the overlapping checks leaves a transaction above the limit, it also merges the disjoint ones that pass the same vectors in one index.
- **Cost:** Such a commit reads each merged range again, and a change in that range during the commit gives 1213.
  The merged count depends slightly on the partition boundaries: a transaction read 1,839 pages before a split and 1,838 after. `TestScannedKeyLimitIgnoresBoundaries` therefore covers only the count before merging.
- **Test:** `TestValidation/DisjointLookups` in `sqlengine`.
