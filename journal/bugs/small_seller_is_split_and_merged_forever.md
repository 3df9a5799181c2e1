# A small seller was split and merged for ever

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** A seller of 4 MiB was estimated at 39 and 87 MiB, and was cut, spread and merged every 95 s on an idle cluster.
- **Cause:** The survey applied the partition's compression ratio to a value that does not compress.
- **Fix:** The store confirms an estimate by reading up to `--spread-size` of the value. It repeats that only once the estimate has changed by an eighth.
- **Cost:** Up to 16 MiB of reads for each candidate.
- **Test:** `TestSurveyOmitsSmallValueThatCompressesWorse`.
