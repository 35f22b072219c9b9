#![no_main]

#[expect(dead_code)]
#[path = "../../crates/ring/src/frames.rs"]
mod frames;
mod segment {
    pub const RING_BYTES: usize = 64;
}
/// Only reading is fuzzed, so there is never a writer.
mod stream {
    pub enum Writer {}

    impl Writer {
        pub fn write_in_place(&mut self, _: impl FnOnce(&mut [u8]) -> Option<usize>) -> bool {
            match *self {}
        }
    }
}

use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::Message;
use hopstep_protocol::wire;
use hopstep_protocol::worker::FromWorker;

// The bytes as a worker's stream, in pieces, and as a peer's batch.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut frames = frames::Frames::default();
    for piece in bytes.chunks(37) {
        frames.tail().extend(piece);
        while let Ok(true) = frames.pop::<FromWorker>(MAX_MESSAGE_BYTES, drop) {}
    }
    wire::decode::<Message>(bytes).for_each(drop);
});
