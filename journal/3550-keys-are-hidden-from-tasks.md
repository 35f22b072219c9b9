# Keys are hidden from tasks

Subject: Operating and security

**Problem.** Workers run as the node's user. So one `open` gave any engineer's task `node.pem`, which has every right. Under `hopstep up` it also gave the authority's key and the operator's credential. The manual called that a limit. A model reviewer listed it as a bug.

A fix has to close two ways: the files, and the node's process, whose `/proc` leads to its memory and to its view of the files.

| option | why not |
|---|---|
| Have `up` keep the authority in another folder | The tasks have the same user on the same machine, so no folder is away from them. `operator.pem` would be left too |
| Run workers as another user | The node would need root, and it could not be the default |
| Start as root, read the key, and drop the right | The same, and a node reads its key again after an eviction |
| Landlock | It can only allow. To deny one file, every entry beside its ancestors must be listed at the start. For `/tmp/kestrel`, every later temporary file would be unreadable. For `/etc/hopstep`, so would a replaced `resolv.conf` |
| A mount namespace for each worker | A process with threads cannot make one for its users, and each fork would pay |
| **A mount namespace for each fork server of users other than `operator`** | Chosen |

Only the last was built. The others were dropped on paper.

Each key has `/dev/null` mounted over it. An ordinary user needs a user namespace for that, which also closes every outside process's `/proc` to the task. Root needs none, and would lose its right to others' files in one, so it gives up five capabilities instead.

The operator's own tasks are left as they were. They own the keys under `up`, and a user namespace has a price: no setuid program works, and root's files seem to be `nobody`'s, which `ssh` objects to.

## Large values

Workers opened a large value as `/proc/NODE/fd/N`, which is just what had to be closed. Such a worker now asks a thread of the node for the file, over a socket that its fork server inherits. The thread lends only values, and opens each anew, since a reader's lock tells the node that the value is in use.

A helper that shares the node's table of descriptors would have needed no request. But it would have shown every descriptor, and an open folder leads back to the real files by `..`.

## What it costs

Other users' work has fork servers of its own. Its first task on a node waits for one to start, and its libraries are loaded apart from the operator's.

## A wrong guess

A worker also reads its client's `/proc`, to learn whether that is alive on this machine and which files it has open. I took that for a small loss. Then 344 tests ran with the keys hidden from everyone, and one lost a task's file: a worker's clean-up no longer waited for the client. The node now answers that question too. The only other failure was a task that opens a file through its client's `/proc`, which is as meant.

A model tester found another. Where the machine's mounts are private, as with no systemd, a later mount never reaches such a namespace. A task then wrote its rows under the mount point. The node now watches its mounts, and replaces those fork servers and their workers when a private one changes. A task or an actor that is already running keeps its old view.

## What is left

- Most containers and Ubuntu's AppArmor allow no such namespace. The node then runs the task as before, and logs that. To refuse would stop every engineer's work on Kubernetes.
- A task can still change any file of the nodes' user. If that includes the installed package, it has the key at the next start.
- A node believes the user that a client names in a plain task. An `oncall` engineer can also debug a task of `operator`.
- Root can read the disk's device. A key that is replaced while the node runs is not hidden from fork servers that had started.

So this stops accidents and plain reads. Only separate users, or separate machines, would stop an attack.

**Tests.** `tests/cluster/test_hidden_keys.py`, as root and as an ordinary user.
