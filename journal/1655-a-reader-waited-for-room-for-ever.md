# A returned ref's reader waited for room for ever

Subject: Memory

**Found by** the model that wrote [1062](1062-polls-and-values-with-no-room.md), which left it open. A node with no room for a returned ref's value asked for it every 5 s, with no end.

**Cause.** The earlier owner has the value, so an error would have been the ref's second outcome.

**Fix.** Deadlines have since brought the receipt that this needs: a later owner fails the ref, and tells the earlier one that its value must go unread. The fifth try with no room does that, with `OutOfMemoryError`.

**Cost.** Room that comes after about 20 s is too late.

**Test.** `test_a_returned_refs_value_with_no_room_gives_its_reader_an_error`.
