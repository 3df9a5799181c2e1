# A shedding router served almost nothing, also after the overload

- **Found by:** A model that did not write the code, by reading the [quota's control loop](../overload-by-cost.md#a-routers-cpu) and loading a router with one CPU. No release had it.
- **Symptom:** With 1,500 clients that retry a 1213 at once, the router served 70 to 140 of its 600 reads a second.
  Beside three long queries, a burst of 6 s left it refusing 98% of 300 plain reads a second, for as long as those ran.
- **Cause:** The quota fell until a round took 30 ms. The refusals themselves, or the queries' time slices, took longer than that, so it fell to one and the refusals kept the shedding on.
- **Fix:** The target grows by 50 µs of one CPU for each refusal. Six rounds that miss it at a quota of one end the shedding, and for 30 s a round may be longer by twice the shortest of them, at most 300 ms.
  The same loads now get 360 to 530 reads a second, and no refusal after the burst.
- **Cost:** Clients that retry at once wait longer for each answer: a served read took 0.25 s with 1,500 of them, and 0.6 s with 4,000.
- **Tests:** `TestShedderServesClientsThatRetryAtOnce`, `TestSheddingEndsAfterOverloadBesideLongQueries`.
