#![no_main]

use pyo3::prelude::*;
use pyo3::types::PyBytes;

// Whatever is read equals what Python reads, and does so again once it has been written.
libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    Python::initialize();
    Python::attach(|py| {
        let pickle = [b"\x80\x05", body, b"."].concat();
        let Some(ours) = hopstep_plain::read(py, &pickle, |_| None) else { return };
        let module = py.import("pickle").unwrap();
        let loads = |pickle: &[u8]| module.call_method1("loads", (PyBytes::new(py, pickle),)).unwrap();
        let theirs = loads(&pickle);
        // Sharing can double a value's text with every few bytes.
        if body.iter().filter(|byte| b"hj".contains(byte)).count() > 12 {
            return;
        }
        let text = |value: &Bound<'_, PyAny>| value.repr().ok().map(|text| text.to_string());
        assert_eq!(text(&ours), text(&theirs));
        // SAFETY: the closure runs no Python code.
        if let Some(again) = unsafe { hopstep_plain::write(&ours, |_| None) } {
            assert_eq!(text(&loads(&again)), text(&theirs));
        }
    });
});
