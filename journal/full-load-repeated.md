# The target's load again, after the fixes for 300 stores

## Questions

[The first run on 300 stores](full-load.md#why-300-stores-failed) failed in a zone's outage. Its causes have since been fixed in the simulation and on one machine, which has no starved hosts and no tunnels.

| Question | Smallest cluster |
|---|---|
| Do those fixes and the routers' shedder keep the sale that 51 stores already held? | 51 stores and 204 routers, on 48 machines |
| If so: do 300 stores now get through a step and a zone's loss, and at which share of the target's load? | 300 stores and 1,200 routers, on 256 machines |
