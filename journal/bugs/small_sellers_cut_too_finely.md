# Sellers and single orders were cut without need

- **Found by:** The run on [300 stores](../full-load.md#splits-that-no-sale-caused).
- **Cause and fix:** [Minor values](../false-hot-values.md#minor-values).
- **Tests:** `minorvalue_test.go` in the planner's model.
