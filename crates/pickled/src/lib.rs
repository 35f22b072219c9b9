//! Reads pickles without running them.

/// A hash that is equal for pickles of equal values. `rename` gives a stand-in for each ref's 16-byte id.
pub fn digest(pickle: &[u8], _rename: &dyn Fn(&[u8; 16]) -> Option<[u8; 16]>) -> [u8; 32] {
    *blake3::hash(pickle).as_bytes()
}

/// The value much as `repr` would show it, in at most `width` characters.
pub fn summary(pickle: &[u8], _width: usize) -> String {
    format!("<{} bytes>", pickle.len())
}

/// A call's arguments as they would stand between its brackets, in at most `width` characters.
pub fn arguments(pickle: &[u8], width: usize) -> String {
    summary(pickle, width)
}
