# The target's load on separate machines

## Questions

One machine has no packets to speak of, and cannot give a store 200 to 1,200 routers under load.

| Question | Smallest cluster |
|---|---|
| At the target's load for each store, with cluster version 5's budgets: what do the product, the tunnel and the hosts each take, and what breaks first in a step and a zone's loss? | 51 stores and 204 routers, on 48 machines |
| Do the designs for sparse traffic and wide lists cut the packets and the CPU time there, against 088bac11? Does the sale then pass? | The same |
| If it does: which share of the target's load do 300 stores hold? | 300 stores and 1,200 routers, on 256 machines |
