# The upgrade of the stores fails carts of large rows

- **Found by:** It is what remains of [the failed carts of a JSON table](store_upgrade_fails_carts_of_json_table.md), whose entry has the finder and the attempts.
- **Symptom:** With routers of 55885d9, upgraded stores and hot rows above about 512 KiB, some carts get 1213 or 1180 under heavy load.
- **Cause:** Increments of such a row are prepared one at a time.
- **Open:** That serialization prevents [a lost increment](committed_increment_discarded_during_upgrade.md). It applies until the routers are upgraded.
- **Test:** `TestLegacyIncrementsOfLargeRowArePreparedTogether` in `statemachine` has the expected failure.
