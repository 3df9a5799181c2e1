# A displaced store got a substitute, and lost the writes of its copy

- **Found by:** A model that did not write the code, by comparing the invariant of [process numbers](displaced_store_outlasts_its_record.md) with the quorums of a [substitution](../substitution.md).
- **Symptom:** One of three stores was down and demoted. Another was paused, and a copy of its disk acknowledged 30 inserts with the third. Both stopped, the address moved back, and the paused process and the demoted store returned.
  On real processes behind a TCP proxy, they counted 0 rows. Reads failed once the third store was back.
- **Cause:** Without a grant, the copy needed only the other voter and the controllers. The learner never heard of it, and the controllers recorded no number, so they gave the original a grant.
- **Fix:** The controllers save a process's number before they answer its queries. One with a lower number gets neither a witness nor a grant, and exits.
- **Cost:** One write of the controllers for each start that asks for a witness.
- **What remains:** A displaced sole voter has no peer, and asks for no witness. On processes it resumed without the writes of its copy (`displaced_sole_voter_resumes`).
  No fix was tried. A number in the heartbeat would stop it only after its first answers.
- **Test:** `TestOriginalGetsNoSubstitute`, which fails without the fix on four of four seeds. On processes the original now exits, and all 30 rows are found.
