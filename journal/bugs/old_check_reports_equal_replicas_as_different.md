# The earlier releases' `check` reported all mixed replicas as differing

**Found** by a model that did not write the code, which ran the old `hotsplit check` in the middle of an upgrade. The fix of
[the differing releases](releases_apply_entry_differently.md) had caused it, and its script had passed for a reason that was not traced.

**Cause.** New stores always sent their second digest. The old `check` compares whole messages, unknown fields included.

**Fix.** A store sends that digest only if the request asks for it.

**Test.** `TestRollingUpgradeUnderLoad` runs both releases' `check` while the stores are mixed.
