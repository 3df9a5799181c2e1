# An expired named lock was held again

**Found by** a model that did not write the code, by killing a holder's router and then stopping the leading controller.

**Symptom.** `GET_LOCK` failed after `IS_FREE_LOCK` had returned 1.

**Cause.** Expiry was only a comparison in the leader's memory, and a new leader gives each record a new lease.

**Fix.** The leader deletes expired records each second, and before it reports one as free.

**Test.** `TestExpiredNamedLockStaysFreeAfterFailover` in `controller`.
