//! Limits that more than one crate relies on.

use serde::de::{Deserialize, Deserializer, Error};

/// The largest pickled value or argument list: 8 GiB of data, and room for the pickle round it.
pub const MAX_VALUE_BYTES: usize = (8 << 30) + (1 << 20);
/// The largest pickle of anything else: a function, an exception, or a copy for the debugger.
pub const MAX_PICKLE_BYTES: usize = 256 << 20;
/// The largest encoded message. It may hold several values.
pub const MAX_MESSAGE_BYTES: usize = 10 << 30;
/// The largest message of the control group, which may hold a saved job.
pub const MAX_CONTROL_BYTES: usize = 1 << 30;
/// The most bytes of values in a saved job or its result, which leaves room for all else.
pub const MAX_SAVED_BYTES: usize = MAX_CONTROL_BYTES / 8 * 7;
/// The most source text that one client ships.
pub const MAX_CODE_BYTES: usize = 32 << 20;
/// The most printing that waits in one place for a slow reader. Past it, text is dropped.
pub const MAX_WAITING_PRINT_BYTES: usize = 64 << 20;
pub const MAX_RETURNS: u32 = 10_000;
/// How far below its job's top a task may be. Each waiting ancestor keeps a thread, so endless recursion must end.
pub const MAX_DEPTH: u32 = 10_000;
/// A task asks its node for room each time that it has launched this many children, or this many bytes of
/// arguments. With fewer unfinished, it always has room.
pub const LAUNCH_RATION: usize = 1024;
pub const LAUNCH_RATION_BYTES: usize = 16 << 20;
/// The most tasks that one worker has been offered and has not yet started.
pub const MAX_OFFERS: usize = 256;

/// For a count that a runtime works through or adds to. A message that has it past its limit is malformed.
pub(crate) fn at_most<'de, const LIMIT: u32, D: Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
    let count = u32::deserialize(from)?;
    if count <= LIMIT { Ok(count) } else { Err(Error::custom("a count is past its limit")) }
}
