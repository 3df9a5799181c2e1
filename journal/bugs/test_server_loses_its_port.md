# A test's server loses its port

**Found by** CI, once, in `TestIncompleteBinlogsAreRefused`.

**Symptom.** MariaDB exited with "Address already in use".

**Cause.** The harness took the port of a closed listener on port 0. Until the server started, and during each restart, the kernel could give it to an outgoing connection. Three other harnesses did the same.

**Fix.** All four use `testenv.ReservePort`, which shares the local cluster's reservations outside the ephemeral range.

**Test.** `TestFreePortsAreNotEphemeral`.
