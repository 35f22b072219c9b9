# The memory gauge measured what had not changed

Subject: Scale

**Problem.** It took [4% of a real machine](1220-five-hundred-machines.md#profiles), or 44 µs a task, and under 0.3% in profiles on one large host.

**Cause.** A quick size counts shared pages in full. Once those sizes add up to what is left, the gauge walks page tables for exact ones. It gave that 20 ms of every look, whether or not anything had changed.
Workers that share pandas get there on a machine of 4 GB, and never on a large host. That this was the real machines' cause is reasoned, and was not profiled there.

## The design

- **A tree of processes is walked again when it may have changed by 256 KiB**, or has gained or lost a member. A write to a shared page changes no quick size, so page faults count as change.
- **One other is walked in each look**, as shares also move when other processes start or end. With under an eighth of the limit left, the whole 20 ms is used, as before.
- **Children are looked for only if the kernel has given out a process id** in the last two looks. An id is given before its process is listed, hence two.
- **`status` is read only if `stat` has changed.**

| option | verdict |
|---|---|
| Look less often | A task could fill the machine between two looks |
| Walk only the trees whose quick size has changed | A task that writes all over an inherited table would be missed |
| A cgroup for each worker | The kernel would count exactly, but a container's is read-only by default |

## Figures

One node with `--memory`, in a namespace of process ids, where a chain of 40 tasks that import pandas ran again and again. The figure is the gauge's thread's share of a core over 4 s. These are single runs on a busy host.

| | limit of 2 GB | 20 GB, where nothing is walked |
|---|---|---|
| before | 7.0% | 0.31% |
| with the first three rules | 1.95% | 0.29% |

So the third rule shows no gain, probably as reading `stat` for the faults took what it saved. The last rule came later, and ran only in a development build, which gave 3.5% and cannot be compared. **Its gain is not shown.** What is left is a file in `/proc` for each worker that has run.
