# Halving the runtime's manual

Subject: Checks from outside, and users' trials

**Problem.** The thirteen pages on tasks and operating had 31,400 words. A model-made trial as a new user called the manual a specification: many sentences needed the design to be understood, and `code.md` hid its safe rule in the middle.
Most of the words were rare exceptions, packed into short sentences.

| option | verdict |
|---|---|
| Shorten the sentences | They were already too terse to follow. |
| Merge the pages into three | It removes no word, and breaks the links to them. |
| Delete the rare rules | They still hold, and many are told nowhere else. |
| **Keep what a user must do or will see, and move the rest here** | Chosen. |

Each page now says what the thing is for, shows it, and gives the reference in tables. The full rules moved, in their old wording, to four entries: [tasks and actors](3085-the-fine-rules-of-tasks.md), [module state](3086-the-fine-rules-of-module-state.md), [the control group and recovery](3087-the-fine-rules-of-the-control-group.md) and [operating](3088-the-fine-rules-of-operating.md).
They repeat some of the manual, since an exception cannot be read without its rule.

| page | words before, by `wc -w` | after |
|---|---|---|
| tasks | 6,400 | 2,900 |
| code | 5,500 | 2,000 |
| actors | 1,800 | 950 |
| saved jobs | 2,900 | 1,200 |
| recovery | 3,600 | 1,950 |
| cluster | 3,700 | 1,900 |
| operating | 3,500 | 1,800 |
| deploying, security and installing | 2,350 | 1,750 |
| three guides | 1,600 | 1,600 |

**Cost.** The manual now states a rule without its rare exceptions, so it is less exact. Nothing keeps the four entries in step with the code.

## A deadline and a timeout

The manual said that a service should give each request a deadline. A deadline interrupts nothing, so a hung task keeps its slot. The first guess at a cure was to add a `timeout` to the request. That is not enough.

A parent with `deadline=1` waited for a child that slept for 1,000 s, on one slot. Each case was run once, on a development build.

| `timeout=2` is on | the slot, 9 s after the deadline |
|---|---|
| neither | still taken |
| the parent | still taken |
| the child | free |

The parent's `get` raises at the deadline, so the parent ends before its timeout and leaves the child running. The manual and the guide now advise a `timeout` on each function that could hang.

## Other corrections

- The table of a node's options lacked `--found`, `--gpus` and `--resources`.
- The guide for Ray's users listed "labels" as missing, though hopstep has labels of its own. It meant Ray's label selectors.
- The page on saved jobs gave figures of 0.1.0, whose store has changed since. They are now [only in the journal](3087-the-fine-rules-of-the-control-group.md#figures).

Twenty calls were run against their documented results, and the JSON fields of seven commands and the commands' options were compared with the build. The rare rules were moved without being run again.
