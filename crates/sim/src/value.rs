//! Values and argument lists, as real pickles, since the agent reads them to tell equal calls.

use hopstep_protocol::{ObjectId, Payload};

/// Enough for a value to be lent, and not sent with each task.
const PADDING_BYTES: usize = 33 << 10;
/// The number of an exception that no plan has: a task that reads something unexpected raises it.
pub const UNEXPECTED: usize = 999_999;

#[derive(Clone, Copy, PartialEq)]
pub struct Value {
    /// The thing that it is, the script that raised it, or the script that an argument list is for.
    pub number: usize,
    /// The run that made it, which stands for whatever a task does not compute the same way twice.
    pub nonce: usize,
}

impl Value {
    pub fn plain(number: usize) -> Self {
        Self { number, nonce: 0 }
    }

    /// `(number, nonce, *refs, padding)`.
    pub fn pickle(self, refs: Vec<ObjectId>, large: bool) -> Payload {
        let mut padding = Vec::new();
        if large {
            padding.push(b'B');
            padding.extend((PADDING_BYTES as u32).to_le_bytes());
            padding.resize(padding.len() + PADDING_BYTES, 0);
        }
        self.pickle_with(refs, &padding)
    }

    /// `(number, nonce, *refs, {0: 0, 1: 1})`, in the order that ends with `last`.
    pub fn pickle_with_dict(self, refs: Vec<ObjectId>, last: u8) -> Payload {
        self.pickle_with(refs, &[b'}', b'(', b'K', 1 - last, b'K', 1 - last, b'K', last, b'K', last, b'u'])
    }

    /// The same with the set `{0, 1}`.
    pub fn pickle_with_set(self, refs: Vec<ObjectId>, last: u8) -> Payload {
        self.pickle_with(refs, &[0x8f, b'(', b'K', 1 - last, b'K', last, 0x90])
    }

    pub fn last_in_dict(payload: &Payload) -> u8 {
        payload.bytes[payload.bytes.len() - 4]
    }

    fn pickle_with(self, refs: Vec<ObjectId>, tail: &[u8]) -> Payload {
        let mut bytes = b"\x80\x04(".to_vec();
        for int in [self.number, self.nonce] {
            bytes.push(b'J');
            bytes.extend((int as u32).to_le_bytes());
        }
        for object in &refs {
            bytes.extend(b"C\x10");
            bytes.extend(object.0.to_bytes());
        }
        bytes.extend(tail);
        bytes.extend(b"t.");
        Payload { bytes: bytes.into(), refs }
    }

    pub fn of(payload: &Payload) -> Self {
        let int = |at: usize| u32::from_le_bytes(std::array::from_fn(|index| payload.bytes[at + index]));
        Self { number: int(4) as usize, nonce: int(9) as usize }
    }
}
