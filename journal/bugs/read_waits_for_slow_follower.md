# A read waited four times its leader's delay for a slow follower

- **Found by:** `TestReadsAvoidSlowFollower`, in 2 of 120 seeds.
- **Symptom:** A read took 13 to 16 ms, where the others took under 1.
- **Cause:** A router waited for the follower four times as long as for the leader. In both seeds the leader took 3 to 4 ms, in the one read that also tried the slow follower again.
- **Fix:** After the leader's answer it waits for three round trips of the other follower, and at least 2 ms. Beside a busy leader, or without another follower, the old rule applies.
- **Test:** The same, on both seeds.
