# An interrupted GET_LOCK left its lock held

- **Found by:** A model that did not write the code, once in 600 calls. Beside a loop of `KILL QUERY`, 42 of 558 interrupted calls held their locks 2 s after their connection had closed.
- **Cause:** The release overtook the acquisition at the controller, which then granted a lease that nobody ended.
- **Fix:** The leader remembers for one lease the tokens of releases that found nothing, and grants those no lock. The same script then left none of 216.
- **Limit:** A new leader lacks those tokens, and the lease then expires as before.
- **Test:** `TestReleaseOfNamedLockOvertakesItsAcquisition` in `controller`.
