#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| hopstep_net::fuzz::file(text));
