# A profile-guided build, from a plain `pip install .`

Subject: Speed and its measurement

**Problem.** Most of a short task's overhead is code that runs cold after a switch of process. A build that knows the hot branches packs them together. But a gain counts only if users get it.

| option | verdict |
|---|---|
| Train during the install | It doubles a build of minutes, starts clusters on the user's machine, and needs `llvm-profdata` |
| `rustflags` in `.cargo/config.toml` | The path must be absolute, as rustc runs in each dependency's folder. It would apply to test builds too |
| **A profile in the repository, and a wrapper of five lines** | Chosen. It is about 1 MB compressed for each build, each time that it is renewed |

The profile names functions by hashes of the compiler, the version and the dependencies. If any of them changes, the build is as it was without one, and nothing says so.

## The gain

Five alternated pairs of 5 s, with three nodes on two cores of a very busy host, and seeds that training did not use. The plain build is da515c39, and the other 7cbde77f, whose task path is the same. Both have the list of [100](100-code-layout.md).

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| In task code, plain | 39.3% | 42.9% | 42.9% | 42.4% | 39.4% |
| With the profile | 43.8% | 45.7% | 47.0% | 48.8% | 44.6% |
| Ratio of tasks a second | 0.99 | 1.44 | 1.16 | 1.10 | 0.84 |

The share rose 1.07 to 1.15 times. Tasks a second say little there, as the runs got from 1.4 to 2.0 cores.
Training runs Kestrel, so other programs may gain less. Branches that it never takes count as cold. Neither was measured.

## What went wrong

- Workers are forked and killed, so they write no profile at exit. Continuous mode maps the counters to a file. Every such file then read as truncated, as the profile of values is only written at exit. It is now turned off.
- The profile puts hot functions in `.text.hot.*`, which the linker's list did not name.
- The build without the debugger has other hashes. Left untrained, it would have hidden the debugger's whole cost. So both are trained alike.
