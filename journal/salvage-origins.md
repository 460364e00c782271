# Salvage in any order

Its corrections are superseded by [salvage-decides-once.md](salvage-decides-once.md).

## Problem

A model tester compared salvaged sites with their branches, and 8 of 16 runs differed. Six cases showed one weakness: a replay
knew only in memory which entries came from its branch, and only guessed what the unsealed writes had done there. Stripes,
batches and outboxes return in any order, and an outcome in the log never changes.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where provenance lives | One replay for each branch, in memory | Fails at each restart |
| | The last sequence of each producer, in the register | Every device would store it, and it has no order and no outcomes |
| | **Lists of origins in the log, ahead of their writes** | Chosen. They are as durable as the writes, and older servers store them as records |
| The outcome of an unsealed write | Track a version for each record | Repeats the rules of the evaluator, and missed three of them |
| | **Run the evaluator on the branch's log, rebuilt from the origins** | Chosen. It runs again when earlier writes return |
| A write that arrives too late or too early | Wait for the missing source | It may never return, and outboxes cannot wait |
| | **Compare each record with the result of the branch's order, and log the difference** | Chosen. It needs no record of progress: a second comparison finds nothing |
| A batch with a rival on one record | Correct its other records | Tried first. It [applied half of a transfer](bugs/salvage-applies-half-of-transfer.md) |
| | **Leave the whole batch as a conflict** | Chosen, although its other records then differ from the branch |

## What the random comparison found

It runs on the real record store. The first version of this design failed 34 of 100 seeds. The causes, in the order of their repair:

- A resolution ignores `if_version`, so one that had to fail resolved the entry at the same position of this log.
- An entry that a device had converted (rule F7) was evaluated again in its converted form.
- A shared `overwrote` showed the wrong previous value if a lost stripe had that value.
- A marker of deleted attachments that arrived before the deletion never erased its upload.
- A marker whose position was unknown erased writes that followed it.
- Stripes divided the changes of one write to one record, or took only the last entry of a marker.
- The deletion of a record that never existed was not restored, although it hides attachments.

The comparison excludes what the limits in `docs/recovery.md` list, and one more case: an unsealed increment that failed on a
value which is erased before the evaluation.

## Cost

The log gains one origin for each salvaged change, about 200 bytes of JSON before compression. A replay keeps the origins of its branch in
memory, and reads the history of each salvaged record once more at the end of a source. The time was not measured.
