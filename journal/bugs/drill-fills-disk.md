# A drill filled the server's disk

Found by a model that read the code, and reproduced on a small tmpfs.

- **Symptom.** With 5 MB free, a drill wrote until it failed with `No space left on device`. The server runs one every week.
- **Cause.** Nothing checked the space that the manual requires.
- **Fix.** A drill starts only if a copy of the data directory would leave 256 MB free, and ends before any step that finds less.
- **Test.** `a_drill_leaves_space_for_live_writes`.
- **Wrong guess.** That 24 MB of photos cannot pass with 12 MB free. That drill passed, so the estimate may be high.
- **Cost.** A drill that would just have fitted now fails, and names the space that it needs.
