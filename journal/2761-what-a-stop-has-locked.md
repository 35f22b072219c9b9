# What a stop has locked

Subject: Attach, catch and a session's life

## The problem

In a model-made trial, one stop inside a SQLite transaction failed 18 of 20 other bookings, and the session said nothing.

## Options

| option | |
|---|---|
| Ask each connection object, as by `in_transaction` | It knows an idle connection from an open transaction, but only for libraries that we name |
| Ask the kernel (chosen) | It is the test that already makes [a copy restless](2474-no-stop-beside-a-restless-copy.md), and now names what it finds. It also names idle connections, and the read locks of an idle WAL database |

The tracer looks before it reports the pause, so the event is there when `wait` returns. To look afterwards would keep that off a step's path, but a program could then read the events too early.
The look is an `fstat` of each descriptor, and a read of `/proc` for each that is a file. The event waits until the stop is shown, and comes again only for something new.

## Not done: a `SELECT` at the prompt

An expression's forked copy may take no lock, so SQLite fails there unless the file is opened with `immutable=1`.
A lock that only seems to succeed could show half of a commit. A real one can fail production's writer, and WAL mode needs to write to shared memory.
The answer is [a copy's private version of the database](2661-a-whole-version-of-a-database.md), whose supervisor an expression does not have.
[2901](2901-a-select-at-a-stop.md) takes such a version without one.
