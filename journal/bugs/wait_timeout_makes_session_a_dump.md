# An application was taken for mydumper

- **Found by:** A model that did not write the code, by reading how dump tools are recognized.
- **Symptom:** After `SET SESSION wait_timeout = 2147483` and one error 1205 or 1213, every statement of the connection failed with 1213, `ROLLBACK` too. No release has this bug.
- **Cause:** That statement alone marked a session as mydumper's. Its value is MySQL's maximum on Windows, so applications use it too.
- **Fix:** The session must also send one of mydumper's next statements, letter for letter.
- **Cost:** A program that sends both is still taken for mydumper.
- **Tests:** `TestWaitTimeoutAloneMarksNoDump`, and `TestDumpIsExactOrFailsAfterErrorAtEachStatement` for mydumper itself.
