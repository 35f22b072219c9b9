# The manual against the product

Subject: Checks from outside, and users' trials

A model compared the manual with the code's constants, each command's help, the guards on files and SQL, and entries 1110 to 1984.
It ran about 130 calls and commands on three nodes, a recovery and a restore among them, and 40 small programs for module state, once each. The debugger's rules for retries and clocks were compared only with the journal and the constants.

## Sentences that were false

| page | it said | the product |
|---|---|---|
| Changelog | An unseeded numpy generator from a task or a file repeats its numbers | That fix was [undone](1570-workers-drew-alike-from-a-random-seed.md), and the row had stayed |
| Changelog | Starting a voter on an empty folder ends the wait. Each worker has its own counter with no error | Both held for da515c39 only, and a reader who came from 0.5.0 was sent to them |
| Tasks | Indirect dependencies are compared, and five lines later that they are not | [They are](1886-indirect-dependencies.md) |
| Tasks | `num_cpus` cannot go with another address | Beside `$HOPSTEP_CLUSTER` alone it is ignored |
| Code | No import or set-up overwrites the client's file | Native code does |
| Code | Reads and `CREATE` pass the check of SQL | So do `PRAGMA`, `ALTER TABLE ... ADD` and `DROP VIEW` |
| Code | A task that returns a counter's numbers gets `StateError` | With `itertools.count`, three workers each returned 2 |
| Code | The first process to log rolls a full log over | Tasks only append to the script's rotating log |
| Recovery | A given-up majority saves nothing | [It can](1826-what-needs-an-outside-fence.md) |
| Scale | 2,000 nodes have not run on real machines, and two cores suit a voter there | [They have](1222-two-thousand-joiners.md). One core failed, four held, and two were never tried |
| Scale | Both causes of the collapse are mended | It [came again](1150-a-slow-start-for-tables.md) after those fixes |

The page of promises had said of only two that they are broken. It now names the open cases under each. No promise's own words were changed.

## Leads that proved real

Each had been read or seen once, and was in no list of known issues.

| program | plain call | task |
|---|---|---|
| An import drops and creates a view, which the client has replaced | The client's view | The import's, in the client too |
| A task writes after `seek(tell() - 1)` in a file that the client has added to | `[1,2,3,]` | `[1,3,]` |
| A log filter is a closure whose variable changes after a launch | The new value | The first |
| `sys.modules["colorsys"] = None` | `ImportError` | The module |
| `builtins.print = pprint.pp` | The patch | The built-in |
| `np.seterrcall` with `np.seterr(all="call")` | The callback | `NameError` |
| `BlockingIOError(11, "x", 5)` | `characters_written` is 5 | It is unset |

**A wrong guess.** I expected an import's shell script, which empties a file without naming it, to lose rows in silence. The task raised `StateError`.

## The changelog

It had one table of steps for each of two releases, and the later one overruled rows of the earlier. There is now one set, as of this release. Bugs that only unreleased builds had are left to the journal.
The lists of fixes before 0.5.0 are cut to what an upgrade needs, as 208998b0 has them whole.
