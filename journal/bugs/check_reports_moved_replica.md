# `check` reported a replica that moved during a slow checksum

**Found by** a model that did not write the code. It slowed a leader's store with `SIGSTOP` and `SIGCONT`, and drained a follower's store during `hotsplit check`.

**Symptom.** On a sound cluster, `check` exited with 1 and "not compared: store 2: NOT_OWNER", and left that partition unchecked. 55885d9 does the same.

**Cause.** `--settle-timeout` counted from the start of the first attempt, so an attempt that took longer than its 15 s was never repeated.

**Fix.** `retryUntilSettled` counts the timeout from the first failure, and retries at least twice. That covers the inspection of stores too.
Differing checksums are still reported without a retry.

**Cost.** A lasting failure is reported later, by up to two attempts. A partition whose replicas move during each of three slow checksums in a row is still reported as not compared.

**Test.** `TestRetryUntilSettled`, on a simulated clock.
