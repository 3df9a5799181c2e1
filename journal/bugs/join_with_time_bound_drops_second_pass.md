# In a repeated hour, a join changed the meaning of a range bound

- **Found by:** A model that did not write the code, testing the fix for keys in a repeated hour against MySQL 8.4.
- **Symptom:** `ON p.seller = s.seller AND p.at = s.last_sale AND p.at <= '2024-10-27 02:45:00'` lost a row of the second pass.
- **Cause:** An equality with another column counted as fixing the key, so the bound meant its first instant.
- **Fix:** For the `TIMESTAMP` itself, only an equality with constants counts. Requiring that of the columns before it too caused `timestamp_key_with_subquery_deletes_two_rows`.
- **Test:** `repeated_hour.txt` in `sqlengine`.
