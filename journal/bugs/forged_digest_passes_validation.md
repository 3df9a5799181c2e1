# A client could construct a change that validation missed

- **Found by:** A model that did not write the code, reading the documented limits.
- **Symptom:** A transaction read a row, another session replaced its value with a constructed one, and the first still committed.
- **Cause:** Row digests were XXH3, seeded only by the row's key. Two values that each zero one factor of its multiplication collide.
- **Fix:** From cluster version 3, each digest names a random 64-bit key of its router, and the hash is HighwayHash-128 under that key. The key is in the log
  entry, so all replicas decide alike. A digest without a key stays XXH3, for old entries and old routers.
- **Not chosen:** A secret seed for XXH3 is no keyed hash by design. An unkeyed cryptographic hash would not protect the sum of a range's digests.
- **Cost:** A row of 100 bytes takes 188 ns instead of 23, and one of 100 KB 14 µs instead of 0.9 (one microbenchmark run on a busy machine). A digest is 9 bytes longer.
- **Test:** `TestValidation/ConstructedCollision` in `sqlengine` builds the collision. Without the key its `COMMIT` succeeded.
