# A salvage stopped on a nearly full site

- **Found by** the simulator, with seed 912000027 of `--floods --second-addresses` at commit 95e6ae6. A model read the trace.
- **Symptom:** no write was salvaged, and the status reported a full site for a minute, while records were still saved.
- **Cause:** a list of 100 origins takes about 25 kB, which no ensemble could reserve. It was the only waiting write.
- **Fix:** with less than 1 MiB free, a list has two origins.
- **Test:** `no_list_of_origins_is_larger_than_a_record_while_space_is_short`.
- **Cost:** about 200 bytes more for each pair of origins, on such a site only.
