# One stripe fetcher

A rebuild, a deferred restore, a local repair, a drill, a prefetch and each source of a salvage had a puller of their own. Every response went to
all of them. None could yield to another, so a read of a deferred photo waited behind the copy, and three places decided whether a stripe was local.

| Option | Verdict |
|---|---|
| A registry that routes responses to separate pullers | Removes the routing, but gives no priorities, and a holder could have a turn in each puller |
| A priority for each job | A read raises one stripe of the copy, which would have to change its job while the driver decodes it |
| **One queue, with a priority for each stripe** | A turn takes a holder's stripes of all jobs, the most urgent first |

The blocked stripes and the search for unlisted fragments stay with their job, because a search starts only when that job has nothing else to pull.
Stripes are keyed by job and hash: a drill and a repair may need the same one in different workspaces. Buffers count only the stripes that are at least as
urgent, so a drill cannot fill them.

With one job, the order of stripes and turns is the one it was. The tests that bound a rebuild's time and bytes in virtual time pass unchanged.

Once the simulator had deferred attachments, 2 of its first 200 seeds found that a spare stored the first value of its epoch as complete. The check for
remote stripes had looked only at a serving server.
