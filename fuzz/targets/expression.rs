#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| hopstep_tracer::fuzz::expression(bytes));
