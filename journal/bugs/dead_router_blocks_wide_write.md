# After a router crash, a wide write was refused for over 10 s

**Found by** a model that did not write the code, by repeating an interrupted `INSERT` into 256 partitions.

**Symptom.** Five to seven errors 1213, and success after 11 to 15 s.

**Cause.** Each attempt kept the holders of one refused part, and resolved only that partition.

**Fix.** An attempt collects the holders of all refused parts.

**Test.** `TestOneAttemptResolvesAllPartitionsOfDeadRouter` in `internal/kv/kvclient`.
