# One delayed batch set a store's physical time back

- **Found by:** A model that did not write the code, by reading `recordWallTime`.
- **Symptom:** With one reporting peer, a batch that was delayed by 11 s set the physical time back by nearly that. A commit could then get a timestamp before its start, and appear in an earlier `AS OF`.
- **Cause:** A peer's highest report expired after 10 s, and the next one replaced it, however late it was.
- **Fix:** Without a step or a restart of the peer, its report falls by at most a thousandth of the elapsed time, which covers the drift of two clocks.
- **Test:** `TestDelayedReportDoesNotDelayTheClock`.
