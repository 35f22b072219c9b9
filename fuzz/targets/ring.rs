#![no_main]

#[expect(dead_code)]
#[path = "../../crates/ring/src/frames.rs"]
mod frames;
mod segment {
    pub const RING_BYTES: usize = 64;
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
        while let Ok(Some(_)) = frames.pop::<FromWorker>(MAX_MESSAGE_BYTES) {}
    }
    wire::decode::<Message>(bytes).for_each(drop);
});
