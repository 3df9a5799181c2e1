# A crashed router blocked all lists of a seller with over 32 pieces

- **Found by:** A model that did not write the code, by reading `runWideList` and killing a router during checkouts.
- **Symptom:** Every list got 1213 after 1.9 s, until another request met the prepared rows.
- **Cause:** Such lists run only at relays. A relay has no route to a transaction's primary outside the listed span, so it could not resolve the lock, and its whole group waited for that route.
- **Fix:** A relay resolves nothing. It returns the expired locks to the lists that they block, whose routers resolve them and ask again.
- **Rejected by reasoning:** Failing those lists, after which every router would read every piece itself.
- **Test:** `TestRelayedListResolvesExpiredLocks`.
