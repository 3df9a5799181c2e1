# A list orders unrelated writes by the stores' clocks (open)

- **Found by:** The author of [lists at a timestamp](../list-snapshots.md), by reasoning.
- **Symptom:** A client writes to one store, waits, and writes to another through another router. If the second store's clock is behind by more than that takes, a list can show only the second write.
- **Test:** `TestListKeepsOrderOfWritesDespiteSlowClock` is expected to fail.

## Why a list alone cannot fix it

Take two runs in which writes A and B are applied on two pieces between the same two polls, and no message passes between their stores. In one A ends before B starts, and in the other B ends before A starts.
Without clocks, every node has the same history in both runs. So a list may show both or neither, but not one. In a sale such pairs overlap without end, so it must wait for an interval
without writes, or the writes must wait for a message. This is the SNOW theorem's case (Lu et al., OSDI 2016).

| Design without a clock | Verdict |
|---|---|
| Validate the range, and hold the writes after two conflicts | Built, and now used [below cluster version 5](list_omits_commit_in_upgrade.md) |
| Each round of a view delays acknowledgements until all pieces have answered | Not built. Every write of the seller would wait for its slowest store, for most of the time |
| Each write asks the relays for its position | Not built. It adds two messages for each view to every hot write, and reads must wait for writes in flight |
