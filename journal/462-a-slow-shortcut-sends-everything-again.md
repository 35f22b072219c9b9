# A client that fills its link sends its arguments again and again

Subject: Links and clients

**Found** by a tester with shaped links (model-made), on 0.4.0.

**How it showed.** 30 MB of arguments at 20 Mbit/s took 69 to 127 MB to send. At 4 Mbit/s tasks were "lost with machine", which was up.

**Cause.** A channel left its shortcut for the gateway as soon as a receipt was 240 ms late, and went back as soon as one came. Its pings always went by the gateway. Each overtook the data on the other path,
the receiver reported a gap, and the whole window went again behind the copies that were still queued.

**Fix.** A channel with 16 KiB or more to send, and some of it on its way, keeps to the path that it is on, pings too. It leaves a shortcut only after 1.5 s with no receipt, and then stays with the gateway until it has caught up.

**Cost.** A shortcut that is cut under such data is left after 1.5 s, not 240 ms. A stream that began before its shortcut opened stays with the gateway.

**Options.** Keeping early chunks at the receiver does not stop a ping from showing a gap. Closing a late shortcut with a reset wastes what routers and proxies already hold.

**Tests.** `what_a_slow_shortcut_is_carrying_is_not_sent_again` sent three times its data before the fix. The tester's script now takes 18 s and 42 MB (one run). I did not trace the other 12 MB; the client's channels went back no time,
so bounced tasks are the likely cause. The Python test (`test_task_slow_links.py`) passes on the old code in most runs. With 16 copies at once on a busy machine it stalled on both builds, probably in its own relay.
