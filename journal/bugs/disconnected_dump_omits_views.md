# A disconnected mysqldump omits views and exits with 0

- **Found by:** A test that ends the program's connection at each of its statements in turn.
- **Cause:** In its last pass, over the views, mysqldump 8.4 ignores the errors of `SHOW TABLES`, `SET character_set_results` and the query of a view's options. It checks no later statement.
- **Experiment:** The same test ran against MySQL 8.4.2. The dump was wrong with exit status 0 after the same five statements, and after no other on either server.
- **Why no server can fix it:** Without a connection a server can send nothing. Up to then the program has written only placeholders, which it builds from column names.
- **Rejected, by reasoning:** Describing a view as a table would put its text into the first pass, but in the order of names, so a view could precede its inputs.
- **Test:** `TestDumpIsExactOrFailsAfterDisconnectionAtEachStatement` in `test/changefeed` requires that MySQL has each such statement too. That there is none is expected to fail.
