# Deferred tasks waited for ever beside other work

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. Each took plain use.

| what waited | cause | fix |
|---|---|---|
| A child with `memory=`, whose waiting parent had reserved the rest. Also a job that took turns with itself on a crowded node | One more task started only if the whole node had been still for a second. Any other client's task prevented that. | A stall is also judged for each job: nothing of it runs here, and nothing of it has ended between two looks. |
| A large reservation, beside a stream of small ones | Later ones passed it for ever. | They may pass only with what leaves it room once the earlier ones have ended. |
| Any task of a second client, beside tasks with `num_cpus=0.25` | The cap on borrowed slots counted processes, and one client alone may have more. | A lane's first task counts CPU shares against the cap. |

| option | verdict |
|---|---|
| Start any task that has been deferred for a second | Reservations would mean nothing: a queue of new jobs would all start, one each second. New jobs still need the whole node to stall, and no job passes what running tasks have reserved. |
| Judge the stall for each client | A client's own long task would still prevent it. |
| Let the oldest reservation hold back all later ones | One that waits for hours behind a long task would stop every small one meanwhile. |

**Cost.** While anything is deferred, the node goes through its attempts once a second. A job that waits for slow children on other nodes looks stalled here, and may exceed the reservations, as it could on an idle node before.

**Tests.** The first four in `tests/runtime/test_task_admission.py`.
