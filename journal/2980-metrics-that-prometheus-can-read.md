# Metrics that Prometheus can read, and rules that use them

Subject: Operating and security

**Problem.** A model-made review found that no histogram had a `+Inf` bucket. The last bound was `f64::MAX`, under a
comment that said it was written as `+Inf`. The library does that only for `f64::INFINITY`. Our tests split the page's
lines by hand, so they agreed with any page. No metric covered saved jobs, the store or the age of a pause.

**The check.** The tests now read the page with `prometheus_client`'s OpenMetrics parser, which refuses the old page whole.
`promtool` runs the rules on a well cluster and on one with every fault. A third test holds the rules' names to a
live page, since a rule with a misspelt name is silent for ever.

**Where saved jobs are counted.**

| option | for | against |
|---|---|---|
| In the store's state | One number, which outlasts restarts | A new stored format, and a write for each job |
| By listing the store at each scrape | Nothing is kept | It reads a day's rows every 15 s |
| **On the job's owner, when the store confirms its result** | Two additions; sums like every other counter | A node that dies takes its last unscraped counts with it, and a job that has no owner is in no gauge |

`hopstep jobs --saved` stays the exact list. The first two were not built.

**A pause's age** is the time since the attempt last stopped, so an engineer who steps is never old. `paused_at` looked
ready for it, but also moves for a descendant's pause. `tasks_paused > 0` for 30 minutes would have needed no new metric,
but fires when sessions only overlap.

**Not done.** No metric has memory or the age of a running task. `hopstep top` shows both. The rules' thresholds are
guesses, and have not met real traffic.
