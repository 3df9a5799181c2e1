# A packet's header reserved the memory of the whole packet

- **Found by:** A model that did not write the code, sending only headers on 200 connections.
- **Symptom:** Other clients' large statements got 3170 for 60 s.
- **Cause:** The router charged the announced length before any of it had arrived.
- **Fix:** The charge doubles as the bytes arrive. A refused packet frees its buffer and its charge at once, so that concurrent large packets do not all fail half-way.
- **Cost:** The buffer of a large packet doubles, where it grew fourfold.
- **Test:** `TestPacketIsChargedAsItArrives` in `mysqlserver`.
