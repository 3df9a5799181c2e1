# Every store stays a suspect on noisy hosts

**Found by** a model that did not write the code, in the stores' refusal counters during a sale on 51 stores.

**Symptom.** Each store received 340 probes a second throughout, and the planner balanced idle stores as if they were busy.

**Cause.** A store's late requests were compared with the median store's late probes, which are far fewer.

**Fix.** They are compared with the median store's late requests too. See [the decision](../planner-at-rest.md).

**Test.** `TestUsualShareOfLateRequestsMakesNoSuspect`.
