# A history that grows one seal at a time

## Problem

The lab imported the history in one piece, so no full-size rebuild had followed merges, repair or a change of shift.

## Options

| Option | Result |
|---|---|
| Send all 11 million writes through the devices | Not built. The checker would have to record 20 GB of requests. |
| Import all of it in seals of 16 MiB | Not run: `workload.grown_share = 1.0`. It takes 1,200 seals of at least 11 s each. |
| Import 97.2% at once, and the last merge cycle in such seals | Chosen. A full merge rewrites everything, so earlier cycles leave no trace in the layout. |

These seals are bulk loads. They take a seal's path from the built segment on, but do not pass through the tail.

## Result

One run of `scenarios/grown-history.toml --set link.medium=fifo`, with the pull of 0.2.0. The preload took about 26 minutes.

- The ten rebuilds were ready after 66.6, 64.8, 64.7, 68.2, 69.4, 70.6, 67.8, 71.0, 72.7 and 71.5 s. The imported site of 0.2.0
  takes 66 s; it was not run again beside this one. So the worst is 10% slower.
- Time followed the stored size, which live writes raised from 339 to 380 MB during the run.
- The manifest had 92 kB after the preload, and 137 kB at the end.
- For 339 MB stored, the cycle's upkeep sent 1,474 MB for merges, 210 MB for repair and 38 MB for manifests: 5.1 bytes of
  fragments for each stored byte.
