# What the status cannot know

Models reviewed four documented ways in which the status is too good.

| Limit | Why it stays |
|---|---|
| The page counts a vanished idle device for up to a minute | Only a packet shows an absence, and keep-alives cost battery and airtime. `check` asks each device, and a failed ping of a voter or ensemble member pings all |
| An idle device's `state` stays `online` after its server's death | The same. Its page and findings query the server |
| `check` cannot see an old spare that is off, or that only voters of 0.2.0 reach | No message carries its release. `check` prints the release that a spare needs |
| `check` misses silent damage until the daily audit | It reads one fragment of each device within 3 s. Reading all could be done, at minutes for each check; it was not tried. `drill` verifies a restore |

`check` also misses a standby's fault, and the server lists that standby (`check_misses_standby_fault.py`, written by a model). A
standby whose prefetch fails still probes the voters, and no message carries its fault. A fix needs one message to the voters and
one from them to the server; it was not tried. Ending the probes instead would keep a standby that could still serve from taking over.
