# A slow upload that loses its gateway is sent again and again (open)

Subject: Links and clients

**Found by** a model, testing from outside with shaped links; another reproduced it. A client on 600 kbit/s launches 60 tasks of 50 kB on five nodes, and its gateway freezes after 5 s.
No task was lost or wrong, but the link stayed full of copies. It was not run on 0.4.0.

| run | time | sent, for 3 MB |
|---|---|---|
| No fault | 42 s | 3.1 MB |
| Another node freezes | 66 s | 4.8 MB |
| The gateway freezes, 3 runs | 114 s, and twice unfinished at 130 s | 8.5 to 9.8 MB |
| The same with `max_retries=0`, so no backups | 80 s | 5.9 MB |
| The same as the third, with the attempt below, 3 runs | 58, 64 and 119 s | 4.2, 4.7 and 8.9 MB |

**Cause,** partly seen and partly read. Seen in the client's sockets: the closed link's buffer goes on filling the wire, four shortcuts and the new gateway compete with it, and the client changes gateway two or three times more.
Read: a link counts as [slow](463-backups-flood-a-slow-download.md) only while receipts for whole frames come every 1.5 s, which they then do not. So sound nodes turn quiet one by one, and their tasks are queued again as backups.
A backup that is withdrawn is still sent.

**The attempt.** A client whose link was slow went on treating it so while its gateway was in doubt, for 10 s at most. It helped in two runs of three. Its own test on sockets passed alone, and failed beside the crate's other tests.
Neither failure was traced, so it was not kept.

| not tried | why it may help |
|---|---|
| Take the kernel's count of acknowledged bytes as progress | It needs no whole frame, and no gateway that answers |
| Reset the link to a gateway that is left | Its buffer, 0.7 MB here, would not be sent |
| Use no shortcuts on a slow wire | Five connections each get a fifth, and all seem stalled |
| Drop a withdrawn backup that has not been sent | It bounds the waste whatever the cause |

**Test.** `test_a_slow_upload_is_sent_only_once_more_when_its_gateway_is_lost` is an expected failure, which showed in 11 runs of 12.
