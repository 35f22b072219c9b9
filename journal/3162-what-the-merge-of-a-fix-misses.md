# What the merge of a fix misses

Subject: Records and copies

A model tester read [the three-way merge](3403-a-fix-is-merged-three-ways.md), and broke it with ten scripts, which are in `tests/bugs/fixes`. None is mended yet. The causes were read, and not confirmed by a patch.

| what happens | did 0.7.0 do it? | cause |
|---|---|---|
| A rate file that an import reads is corrected in place, and the key gets 15,001 for 2,001 | no | Both probes read today's file, so the client's old value looks like its own setting |
| A fix to a dataclass's or an argument's default, or to a base's constructor, saves the old answer | yes | In `edits._stale`, a class's statements, its bases and a function's header do not taint calls of that name |
| So does a fix to a constant that another module re-exports | yes | An import with no `as` counts as reading nothing, so that module is not probed |
| A setting that equals the old default is dropped | yes | Only attributes that the script stores itself count as assigned |
| Modules that the job never uses are imported three more times | no | The probes import all the client's modules, and take a `__main__` block for part of an import |
| Ordinary fixes are refused: a renamed function, a failing import, an object with a setting or a time | no | The refusals go by bare names, and the check needs the old import to work |

The merge stays, as ten scripts saved a wrong answer without it. But most of these holes are in the part that reads the source to guess what an edit touches, and each patch there is likely to refuse another ordinary fix. A sounder rule would have the client record which values it set after each import, so that nothing is inferred later.
