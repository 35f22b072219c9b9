# A `wait` before an attach is not a read

Subject: The marker, steps and `follow`

## The problem

`wait` on a borrowed ref fetches the value, since a `get` nearly always follows. Before an attach that copy names no arbiter, and
its owner had one bit for "left here". So `follow` said that the result had been read when nobody had read it. The fix
must not cost unmarked work anything.

## Options

| option | verdict |
|---|---|
| `wait` fetches only the news that the value is ready | A second round trip for every `wait` and `get`, in production. |
| The borrower tells the owner when it reads its copy | One more message, in production. |
| Ask the borrowers at `follow` | A borrower that has read the value and dropped the ref no longer knows. |
| **That, and a loan's repayment says whether the copy was read** | Chosen. It is another variant of a message that was sent anyway, of the same size. |

The question also gives each copy its arbiter, so the first read after it is claimed as usual. A node that stands in for a client asks
its own borrowers before it answers. If a borrower is lost, its copy counts as read.

## What is left

Both err towards `TaskFinished`, never towards a landing on a later reader.

- A value that went to a task as an argument counts as read even if that task was still queued.
- So does one that went to an heir. The maker's other children can still read it at the maker, and an heir of an unmarked ref keeps no
  tie to the maker. Keeping one would keep every returned value on two machines.
