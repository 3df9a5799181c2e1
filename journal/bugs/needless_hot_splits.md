# Polls made a small seller look hot

- **Found by:** A model that did not write the code, pausing stores under two-partition updates.
- **Symptom:** A seller with 3% of the requests was cut 12 ways for "28% of the cluster's load".
- **Cause:** Requests that met a prepared row polled 20 times a second, and each attempt counted as load.
- **Fix:** From cluster version 5, an attempt after a lock's or an overload's refusal is marked, and does not count. Beyond one for 50 successes, polls are three times as far apart.
  By itself, that budget lowered the polls of a wait of 0.9 s from 24 to under 17.
- **Cost:** Such a wait can end 100 ms later.
- **Tests:** `TestOnlyFirstAttemptsAreLoad`, `TestPollsOfLockedRowsAreMarkedAndBudgeted`.
