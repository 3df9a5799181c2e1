# The shared Raft log

## Problem

Every write waits for one sync on two stores, and a store has hundreds of groups. With little traffic the sync is most of a
write's CPU. The log must also tell a torn tail from damage, and an idle group must not keep old files alive.

## Cost of a sync

A C loop of 500 writes and syncs on ext4 over a virtio disk without FUA. CPU µs for each sync, range of three runs.

| Method | 300 bytes | 30 KB |
|---|---|---|
| Append, `fdatasync` | 110-117 | 164-193 |
| Prewritten file, `fdatasync` | 59-63 | 60-86 |
| Prewritten, `O_DSYNC` | 54-66 | 63-79 |
| Prewritten, `O_DIRECT`, `fdatasync` | 53-63 | 45-46 |
| Prewritten, `O_DIRECT` and `O_DSYNC` | 51-65 | 41-54 |

Prewriting halves the cost. I expected `O_DSYNC` to help by saving a system call; it does not, because the cost is the two
device requests and their wake-ups. It would also bypass the file system interface through which tests inject errors.

The log itself, with truncation and recycling (`go test ./internal/kv/raftlog -run '^$' -bench .`), in CPU µs for each
300-byte entry, three alternating runs:

| Entries in a sync | Page cache | `O_DIRECT` |
|---|---|---|
| 1 | 95-109 | 72-86 |
| 64 | 1.5-1.7 | 2.0-2.1 |

`O_DIRECT` saves about 23 µs on a lone entry. It loses 0.4 µs an entry in large batches, which the C loop did not predict and
I have not explained. The sparse case is the expensive one, so it is on. Its other price is that old entries come from the disk.

## Format

| Question | Options | Choice |
|---|---|---|
| Stale records in a recycled file | Zero it again; a sequence number in each record; a random salt | The salt. Zeroing doubles the writes, and a row's bytes could imitate a predictable number. |
| Torn tail or damage | Trust the first bad checksum; a separate file with the synced offset; look for a later record | Look for the salt after the bad record. A record is written only after the previous sync, so a later one proves damage. A clean close adds an empty record, which covers the last real one. |
| Alignment for `O_DIRECT` | Pad each write to 4 KiB; repeat the partial block | Repeat it. Padding makes a sparse log ten times larger. This relies on atomic sectors, as the page cache does. |
| Which segment to release | The emptiest; the oldest | The oldest, once half of the log is dead. Its live entries are copied forward. In that order no truncation or drop is forgotten while the data that it hides remains. |
| Replay of copied entries | Keep their order; log the whole state with each change | The whole state, about 15 bytes. Recovery then needs only the newest state and the newest copy of each index. |

Segments double from 256 KiB to 16 MiB, so a new store starts at once and a small one stays small. The index takes 16 bytes
an entry. On a full disk, entries may fill half of the current segment, hard states three quarters, and truncations all of it.

After a failed `fsync` Linux keeps the page readable but clean. A restarted process would read that record and never write
it, so recovery writes the last record again.

Damage to the last write before a crash, and a deleted newest segment, look like an older log. The store treats every start
as a possible rollback for that reason among others; see [old disks](old-disks.md).
