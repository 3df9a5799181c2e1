# Documents that promised different things

A model that did not write the code compared the brief, the README and the docs at commit 55885d9, and listed 22 disagreements.

## The system changed

| Disagreement | Now |
|---|---|
| The snapshot of a query ended at 10,000 keys on one page and also at 4 MiB on another | Both only select the method. [Every query is a snapshot](bugs/large_query_shows_half_a_transaction.md) |
| Unsupported SQL was said to be refused, but `ONLY_FULL_GROUP_BY`, `LOCK TABLES ... WRITE` and two privileges did nothing | [Enforced](bugs/ungrouped_column_accepted.md), [refused](bugs/lock_tables_blocks_nobody.md) and [checked](bugs/unchecked_privileges.md) |
| The 2 s covered a one-way cut, but chaos exempted `cut-one-way` from its delay check | The exemption is gone. In 21 such cuts (`--seed 3 --duration 120s`, on a busy machine) no request failed, and the longest took 1.34 s |
| The README said serializable, and the guarantees had six exceptions | A [write with a `LIMIT`](bugs/limited_write_misses_row.md) and [forged digests](bugs/forged_digest_passes_validation.md) are fixed. The README names the lists, and the levels that a client asks for |

## One page was wrong or incomplete

| Disagreement | Settled by |
|---|---|
| After 1180, "read before retrying" is unsafe, because the write can apply after the read | The SQL page now gives the rule of the guarantees, and links their exceptions |
| A stopping router finishes open transactions, or gives them 5 s | 5 s |
| Pins end when the seller has been hot for 10 s, or when it has cooled | They end after the 10 s; cold pieces then merge like any others |
| A router needs the controllers for each new table, or for each new table group | For the group. With the controllers killed, a router wrote a new table of a group that it had used, and got 1213 for a new group |
| The README named only the 16 MiB of a transaction, ruled out any downgrade, and had no condition on old disks or clocks | It names the 250,000 keys, the one old disk and the default. A node can go back until the version rises |
| A list takes no lock, but some lists can | Both pages link the shapes that are not run as lists |
| A failed manual split returns 1213, which means "not applied", with its completed steps in effect | The guarantees list it. The code stays: released programs retry on it, a retry is right, and the steps change no row and are ones that the planner may take at any time |

## Weaker than the brief, and unchanged

| Limit | Why it stays |
|---|---|
| A reboot beside a missing peer blocks a partition; two old disks can lose writes | [No fix exists](limits-without-a-fix.md) |
| `--lease-reads` depends on clocks | It is off by default. A repeated read in a transaction is checked at `COMMIT` |
| A seller of 64 MiB is split before it is hot | The brief splits a value that is "too hot or too large". `--spread-size 0` turns it off |
| Error 1180 is not retryable | If a leader fails with a write in flight and no new one answers in time, nobody knows the outcome. The only alternative is to wait without a limit |
| The 2 s exclude lock waits, second failures and saturated CPUs; some runs took longer | A lock wait is the client's own request. The longer runs count from a request's scheduled time, with its client's queue and retries, and are on the pages that measured them |
| One full key, a load of only lists, and under 100 writes/s are not split | A full key must stay together. The rest is placement policy, and changes no answer |
| The read gate at 300 stores and with 1,200 routers, and the 200 GB move | Missed, or not measured at that size; [scale](../docs/scale.md) says what was |
