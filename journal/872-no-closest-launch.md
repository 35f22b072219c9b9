# No launch runs because another is closer

Subject: Adoption and second copies

## The problem

A retry's launch was let run beside a paused task if another launch [lacked fewer](131-telling-a-twin.md) of the paused call's numbers and strings. That is a guess, and it had
started second copies twice: for [long strings](408-a-twin-passed-for-a-sibling.md), and for [a failed attempt's launch](641-a-failed-attempts-launch-outdid-the-twin.md). It is also wrong whenever a sibling
draws the paused call's old random number, and differs from it only in what the list leaves out.

## The rule

An equal key adopts. Any other launch of that function waits, unless it repeats a call that the lost attempt is known to have made beside the paused one.

So in a fan-out where every call has a time in it, all of the retry's calls now wait for the resume, where only one did. They belong to a job that is being debugged, and their callers' timeouts are held.

## Saved jobs

A retry's saved jobs are production's, so waiting costs more there.

Only the last option was built.

| option | verdict |
|---|---|
| All jobs of that function wait | One pause would stop a retried dispatcher's whole stream. |
| The closest waits, as before | A dispatcher that goes on to its next orders has one of them held for the whole pause. |
| A job with a key never waits | A key that is a new UUID in each attempt would start an equal call beside the paused one. |
| **A job runs if it has another key and another call. Of the rest, the closest waits** | Chosen. |

The key is the program's own word on which jobs are the same, so this needs no guess. The price is a program whose key and arguments both change in each attempt, which [cannot be told](561-what-a-pause-still-decides.md)
from the dispatcher. Its two jobs run side by side, as they do with no debugger.

An id is a hash, which did not show whether there had been a key. A job with none now gets an id with 24 zero bits, so nothing new is stored.

## Values of over 256 MiB

They were not hashed, as that would hold up the node, and so equalled nothing. They are now hashed 32 MiB at a time, in separate turns. Until that ends the key says that it is partial, and the launch waits.
