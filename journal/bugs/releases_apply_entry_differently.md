# f897b38 and 55885d9 applied one log entry differently

**Found** by a model that did not write the code, which ran 1,696 assignments between column types during a rolling upgrade.

**Symptom.** `SET duration = seconds` (`DOUBLE` to `TIME`) through an old router was applied by old stores and refused by new ones, so 38 of 60
acknowledged updates vanished. Separately, `hotsplit check` reported differing replicas under plain load while the stores were mixed.

**Causes.** A formatting function that `Convert` uses began to round to nine digits. And a refusal, which is saved for retries, named all
holders of a lock instead of the first.

**Fix of the conversion.** Only routers of f897b38 send such an assignment: those of 55885d9 evaluate it themselves. So `Convert` has the first
rule again, which agrees with each release on every entry that its own routers send. A golden test of `Convert` against f897b38 then found two
more differences, both restored: a `FLOAT` of -0 stored as text, and -0 in error messages.

One mix stays wrong: routers of f897b38 with stores of both 55885d9 and this release. No rule can agree with two releases that disagree,
and an entry does not say which one applies it. The changelog therefore asks to finish a begun upgrade first.

**Fix of the checksums.** An autocommit write does not show its router's release, so the saved form cannot follow the request. At cluster version 1
a store saves the first holder, and otherwise all. That matches the old stores of either upgrade, for the old `check` too. Replicas learn of a
new version at different entries, so new stores also report a digest that covers only the code of a saved refusal, which the new `check` prefers.

**Tests.** `TestConvertMatchesFirstRelease`, `TestSavedRefusalMatchesEachRelease`, and `TestRollingUpgradeUnderLoad` from both commits.
