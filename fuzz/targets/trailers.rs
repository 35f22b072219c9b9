#![no_main]

use hopstep_protocol::Needs;
use pyo3::prelude::*;

#[expect(dead_code)]
#[path = "../../crates/python/src/buffers.rs"]
mod buffers;
#[path = "../../crates/python/src/pickle_files.rs"]
mod pickle_files;
mod memory {
    pub const LARGE_BYTES: usize = usize::MAX;
    pub fn use_huge_pages(_: *mut u8, _: usize) {}
}

// The bytes as a bundle with its needs, as the name of a value's file, and as a value with a table of buffers.
libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let needs = Needs::of(&[body, b"\0needs\0"].concat());
    let mut bundle = body.to_vec();
    needs.append_to(&mut bundle);
    assert_eq!(Needs::of(&bundle), needs);

    hopstep_ring::FileName::in_place_of(body);

    Python::initialize();
    Python::attach(|py| {
        let value = [b"\xff", body].concat();
        if let Ok((_, views)) = buffers::split(py, buffers::copy_to_pages(&value).unwrap()) {
            assert!(views.iter().all(|view| view.len().unwrap() <= value.len()));
        }
    });
});
