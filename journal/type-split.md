# One owner for each piece of state

`controller.service` had over 150 methods and `store.Store` about 90, and each method could reach every field. They are now split
by the state that each part owns; the comments of packages `controller` and `store` list the parts.

| Option | Outcome |
|---|---|
| A mutex for each part of the controller | Not built. An update, a heartbeat and a planning round each need the stores, the directory and the catalog at one moment, so `clusterState.mu` stays. The route pages and the goroutine count got their own. |
| A package for each part of the store | Not built. Snapshots, destruction and replicas call each other on the applier, so those parts still point back at `Store`. |

## Generated code

All messages had six generated methods, 104,000 lines in all. The messages that are off the data path now have one encoder and one
decoder, which removes 20,000 lines. Two further steps were rejected:

- The reflective `proto.Unmarshal` refuses a string that is not UTF-8, and the generated one does not. Saved events and job errors
  quote user values, so a controller could fail to load what an earlier release wrote.
- Keeping only the aliasing decoder would let one cached route hold on to a whole response.
