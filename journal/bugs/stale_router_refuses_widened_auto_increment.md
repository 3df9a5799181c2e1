# A router with an old catalog gave 1467 after an AUTO_INCREMENT column was widened

**Found by** a model that did not write the code, by pausing a router during `MODIFY` of an exhausted column.

**Cause.** The [check of the table's version](stale_router_misses_widened_key.md) before a value is refused did not cover error 1467. **Fix.** It does.

**Failed attempt.** That alone passed the engine's test, but not on processes: a cached plan returned 1467 itself. It now leaves the statement to the engine.

**Tests.** `TestValidation/WidenedColumn` in `internal/sql/sqlengine`, and `TestPausedRouterInsertsAfterAnExhaustedIDIsWidened` in `test/clients`.
