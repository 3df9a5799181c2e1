# The model store answers no probe during a long apply

**Found by** CI's race run on a loaded machine, in `TestWatchReportsEveryRow` and `TestRetainedValidation`.

**Symptom.** An insert of 50,000 rows failed with "peer sent nothing for 3s".

**Cause.** The model applied writes on the goroutine that reads the connection, which the transport forbids. An apply of over 3 s closed the connection, and so did each retry. A real store applies elsewhere.

**Fix.** The model runs its calls in order on other goroutines. A write that sleeps for 4 s in the model failed before, and passes now.
