# Labels go with a call, and nodes search their own records

Subject: Operating and security

**The problem.** A model played a user of 0.6.0 with a pricing service. Every incident began with an order's number, and no command took one.
Listings showed `quote(<Order object>)`, as they must [hide what a repr might](820-secrets-that-a-repr-hides.md). Finding one order took a script that opened records one by one.

## Where they travel

| option | cost to unlabelled work | verdict |
|---|---|---|
| A field of `Tenant`, which the runtime already hands down | 8 bytes in every record | Not built |
| A field of the rare options, as [trace context](1261-trace-context.md) is | A byte in each call that has any such option, which is every call of an actor | Not built |
| **The same, with the tag of that `Option` saying whether labels follow** | None. A test counts the bytes | Chosen. `order=O-17` adds 12 bytes |
| In the trace context's baggage | None | Not built: it needs OpenTelemetry, and baggage is part of an adoption's key |

A set of labels is one string, with a length before each part. Up to 23 bytes of that take no allocation, and more are shared. Any string decodes to some labels, so a node checks only the length.

**The launching process inherits, and not the runtime.** It alone can raise `ValueError` at the launch. It also alone knows which of an actor's calls is launching.
A method's call does not take its actor's labels: an actor that order A made would put A on every later order.

## Searching

Each node tests its own live tasks, records, failures and lines. An index would cost every labelled task something, for a search that is rare. Testing in the command would miss
all but the newest 10,000 jobs.

The first design matched only a job's top-level task. That misses a batch whose children each have an order, so a row is now the job's outermost task that matches.
That alone would list a running job as finished, by a child that has ended. So the session leaves out the jobs in which a match still runs.

Other JSON fields spell control codes out, which changes the text. A label must come back as it was given, to be searched for again. So labels are raw, and the encoder's output has
C1 and bidirectional codes as `\u` escapes.

## Measured

`benchmarks/labels.py`, in a development build, with two nodes and the client on four cores of a busy host. Launches are the calling thread's CPU time, as medians of nine alternating rounds of 5,000.
Commands are medians of five, and include starting Python. The two columns are separate runs, and the host was busier in the first.

| | first build | now |
|---|---|---|
| `f.remote()` | 3.0 µs | 2.8 |
| `f.options(name=...).remote()` | 4.2 | 4.1 |
| `f.options(labels=one).remote()` | 5.3 | 5.1 |
| The same with eight, and 1 KiB | 7.8 | 7.3 |
| A child; one that inherits a label | 1.9; 2.3 | 1.8; 2.1 |
| A method's call | 2.7 | 2.5 |
| **The same with one label** | **18.3** | **5.5** |
| `failures`, as the cost of any command | 183 ms | 153 |
| `jobs`, with 30,000 live; with `--label` | 786; 190 | 766; 182 |
| `jobs --finished`, after 200,000 recorded | 842 | 758 |
| **The same with `--label`** | **287** | **169** |
| `logs --label`, after 200,000 lines | 196 | 154 |

Each of the two gaps has a change of its own:

- **A method's `.options()` made a new stand-in for its signature,** whose first call then went through `inspect`. Nobody had called it for each request before. For labels it now keeps the stand-in.
- **A search of the records followed two pointers for each,** on the node's own thread. Each record now has a 32-bit Bloom filter of its values, in what was padding.
  The search's time above that of any command fell from about 100 ms to about 16.

## Not done

A plain job that succeeds, prints nothing and is not recorded leaves no trace. A ring of such endings would give an id, but nothing that could be done with it.

Kept files have labels, which makes their version 2. Version 1 is read by the same types, with a label type that takes no bytes.
