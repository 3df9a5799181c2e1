# Controllers without a free byte lose their leader

- **Found by:** It is what remains of [the endless wait for a leader](changes_wait_without_leader.md), whose entry has the finder and the attempts.
- **Symptom:** With a majority of the controllers' disks kept at 0 free bytes, no controller leads after some DDL statements.
- **Cause:** The log cannot grow, and truncating it needs a flush, which needs space too.
- **Open:** A larger preallocation would only postpone it. Freeing space ends it without a restart.
- **Test:** `TestSchemaChangeEndsWhenTwoControllersCannotExtendTheirLogs` in `controller` has the expected failure.
