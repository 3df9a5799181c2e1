# A client that disconnected during a statement kept its locks

**Found by** a model that did not write the code, by closing the socket of a session that waited in `GET_LOCK`.

**Symptom.** Its row locks and named locks were still held 40 s later.

**Cause.** Nothing reads a socket while its command runs.

**Fix.** Twice a second the server asks the kernel about the sockets for which the poller saw a hang-up. It closes a connection that is still in the
same command at the next check. Closing at once would break clients that shut down their sending side and then read the responses. This needs Linux.

**Test.** `TestDisconnectEndsRunningStatement` in `mysqlserver`.
