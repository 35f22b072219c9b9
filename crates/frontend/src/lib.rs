//! What the terminal and the editor adapter share: the program under debug, and the words for what it does.

mod debuggee;
mod keyboard;
pub mod python;
mod replay;
mod script;
mod words;

pub use debuggee::{Debuggee, EXPLAIN_AFTER, Happening};
pub use hopstep_protocol::{printable, printable_json};
pub use keyboard::Keyboard;
pub use script::{Script, Streams};
pub use words::{
    before_effect, call, catch_spec, distinct_calls, in_script, into_target, is_at, snapshot_text, snapshots,
    values,
};
