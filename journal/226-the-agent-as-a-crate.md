# 226. The agent is a crate

Subject: The code's structure, and its reviews

**The problem.** The agent was 45 files of methods on `Runtime`. It could change anything, and did so in about 15 places outside its own
records: an attempt's state and owner, a task's retries, an object's lender. The runtime reached it in two ways, by stubs in
`no_agent.rs` and by `cfg`s, and only the stubs were listed anywhere.

| option | against |
|---|---|
| The runtime depends on the agent, which sees it through a trait | The records that both need would have to go to a third crate, and the stubs and `cfg`s would stay |
| Each record has a `Box<dyn Any>` for the agent | A field in the build without the debugger, and an allocation for what unmarked work notes, such as its launch time |
| The agent depends on the runtime, which is generic over it | Records get a type parameter |

Only the last was built. The agent is an associated type of `Host`, so no function gained a parameter. One macro makes the trait,
the runtime's calls and the empty agent from a single list, so a hook cannot be missing from one build.

**Changing only `debug`.** The agent often reads a record while it changes that record's `debug` field. A plain `&mut` to the field
would have meant rewriting some 60 such places. So `debug_mut` gives a small view: the field, and the few others that are read beside it.
Those other changes became named functions of the parts, such as `change_owner` and `spend_retry`.

**The result** (dbc5207). The runtime has 18 `cfg`s in place of 92, all for fields and variants that messages have only with the debugger. The seam is one file of about
190 lines, and the view another of 60. The aim was one page, and that is missed: there are 75 hooks. The earlier count of 50 left out
those behind `cfg`s. Fewer would take a different design of ordered waits and saved jobs, which have 26 between them.

**The check.** The same counts for 4,000 seeds and 1,000 storms, and the same traces for 81 replays. Instructions of `hopstep-sim fleet 8`,
as in [225](225-parts-of-the-runtime.md): 625.8 million before and 611.2 after. Why they fell was not looked into.
