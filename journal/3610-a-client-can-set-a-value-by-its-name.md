# A client can set a value by its name

Subject: Saved jobs and their store

A model tester found five more programs in which `retry --code` saved another answer than the fixed program's, after [3600](3600-a-value-is-kept-only-if-independent.md). In three, a dry run ran live.

| how it showed | cause | fix |
|---|---|---|
| The client asked for a dry run by `mock.patch`, argparse or a setter. That was the default, and the fix changed the default | An assignment of the very same object leaves no trace, so only the text can show it, and no statement there named the place | It is refused if the client gives the attribute's name to a library as a string. For a `bool`, a keyword, a key or a target of that name is enough. A setter's receiver is now known |
| The client set `get_settings().dry` in a cached getter's object, which only the fix reads | The cache had not travelled, and the check for that looked only at variables | A function in whose result the client writes counts as such a variable |
| The client's value came from an edited `singledispatch` case, or from a method that `getattr` found | A result flowed only to the calls that name the function | `@f.anything` passes its function's result to `f`. A `getattr` with a computed name depends on every function that no text names |
| The fix changed a logger's level in an import, and the old one stayed | Levels travel with the process's settings, and only a library's functions counted as setting those | `setLevel` counts too |

Another option for the first was to refuse whenever the client hands the object to any library. That needs no names, but would refuse a fix after `json.dumps(RATES)`, and would still miss `patch("m.DRY")`. It was not tried.
The rule by names costs a false refusal where the client uses a switch's name for something else. A name that the client computes or reads from a file is still missed, as is a `getattr` of a function that some other text names.

Tests: eight new cases of `REFUSED` in `tests/debugger/test_mended_programs.py`, and one of `MERGED`.
