# LOAD DATA reads an empty number or date as NULL (kept)

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** An empty field for a column that is no string is stored as NULL. `LOAD DATA LOCAL` in MySQL stores 0 or a zero date, with a warning.

| Option | Why it is worse for users |
|---|---|
| Match MySQL | It invents a value: a missing price becomes 0, and changes averages. Zero dates cannot be stored at all |
| Refuse the field | Spreadsheets and most exporters write NULL as an empty field. Loads that the manual has always described would fail |

So the rule stays, and is in the manual. Each such field [gives a warning](load_data_alters_field_silently.md). To get MySQL's zero, load the field into a variable: `(@n) SET n = IF(@n = '', 0, @n)`.
