# A hot seller waited for routine copies

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** 15 s into a sale, two of eight pieces were still being copied at `--copy-rate`.
- **Cause:** The spread skipped pieces with an operator.
- **Fix:** A value that turns hot cancels the routine spread of its pieces, which then move urgently. Cancelling only in urgent sets was not enough: the stores' loads count running moves as complete, so the set never became urgent.
- **Cost:** None measured.
- **Test:** `TestSaleOvertakesTheRoutineSpreadOfItsSeller`.
