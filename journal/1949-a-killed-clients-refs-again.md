# A killed client's returned refs, tried again (open)

Subject: Refs and large values

[1716](1716-a-killed-clients-returned-refs.md) has the bug: a task that needs a ref which was returned to a killed client waits 75 s, and is then ended.

**The attempt.** A client's lost channel counted as its receipt. That broke no further rule in 40,000 seeds, so the simulation does not guard this.
The scene `a_clients_lost_channel_is_no_receipt` does: a task reads the value, the client comes back after a minute, is told that the value is gone, and so runs the call again. One suspended laptop would give a ref two values. It was undone.

**No rule on the nodes alone can mend it.** They see the same of a killed client as of one whose proxy is down. If they let the value be read, a client that returns must get that value or none.

| option | what it costs | built? |
|---|---|---|
| Keep the value until the client returns | Every killed client leaks its values for good, and one lost node still gives a second value | No |
| The client never runs the call after a lost channel | A live client loses a ref that it holds, with no fault of the cluster's | No |
| Run the waiting task, and withhold its result until the receipt | It mends only direct arguments at the last owner. A `get` can pass the value anywhere | No |
| A node on the client's machine watches its process | Nothing for a client elsewhere | No |

The present rule harms only the work of a client that is dead, which `submit` is for. So it stays, and so does the manual's limit.
