# `top` advised cancelling the wrong user's work, and charts hid an outage

Subject: Operating and security

A model tester found these in the web view and in `top`.

| how it showed | cause | fix |
|---|---|---|
| One user's task had launched 30,000 calls, and `top` advised cancelling another user, who had 2,000 | What waits at the launcher's node was added only to that node's row | A node counts it for each client |
| The queue's chart stood at 756 while a client had 18,380 waiting | It summed the nodes' rows | It takes the clients' rows, which count what waits in a client too. This has no test |
| Steady traffic was drawn across three minutes in which the cluster was stopped | A failed sample left nothing, and the line joined its neighbours | No line crosses more than 20 s without a sample. That also covers a web server that was suspended |

**Tests:** `test_a_tasks_flood_is_put_down_to_its_user`, and `no_line_crosses_an_outage` in `cli/src/web/chart.rs`.
