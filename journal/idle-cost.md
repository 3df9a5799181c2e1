# What an idle store costs

## Problem

An idle store with 600 replicas used 1.7 to 2.1% of a core, against a target of 2%. The scans of all replicas looked like the cause, but were 8%
of the profile. Two thirds were the Go scheduler and its monitor thread: about 75 wake-ups a second, each with nearly four context switches.

## Changes

Five clusters of six stores ran side by side for 20 s. Each row adds to the one above.

| Change | Percent of a core | Context switches a second |
|---|---|---|
| None | 1.75 | 276 |
| The 50 ms tick runs only while a group, a read or a late peer needs it; heartbeats leave at multiples of 200 ms on the wall clock | 1.26 | 209 |
| An idle process samples its CPU time every 500 ms instead of 100 ms (an idle router: 0.38% to 0.17%) | 1.11 | 178 |
| Reports and the search for interrupted merges use tickers, which share the maintenance wake-up | 1.01 | 157 |
| Half as many pongs in the transport. Dropped | 0.97 | 151 |

With 30 stores, the second release against this one: 2.1% and 1.4% at 5 or 6 peers, 2.3% and 1.4% at 11 or 12, and 2.8% and 1.7% at 20.

## Not done

- **Slower heartbeats between idle stores.** The timeout would have to grow, and it is most of a failover.
- **Ticks on the wall clock too.** Candidates that retry on the same tick split the vote.
- **Reports on the wall clock too.** All stores would reach the controller at once.

Aligned heartbeats gain most on one machine, where the clocks are equal. They were not measured on separate machines.
