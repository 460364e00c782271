# Abandoned copies of the tail

A spare copies the batches that have too few holders to a new extent, and then commits (rule S6). If it dies in between,
its copy stays in the recovery reserve, and only a commit allowed a trim. On full devices, enough such deaths left no space
for the next copy. No seed showed this; it was found by reading the code.

| Option | Result |
|---|---|
| Delete the unlisted extents right after the election | Unsafe. A predecessor's proposal may have reached one voter, and a later spare may adopt it. |
| Store equal fragments once | Another ensemble has other fragments, so this bounds nothing. |
| Commit the adopted value unchanged, then delete what it does not list | Chosen. It runs only while a copy waits for space, in 11 of 3,000 seeds. |

The device keeps the deleted positions in its index, so that they are *unknown* and never *absent*. A generation's first
value ends its recovery order, so a spare under an order deletes nothing. Neither does a device of 0.2.0.
