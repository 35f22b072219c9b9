#![no_main]

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let pickle = [b"\x80\x05", body, b"."].concat();
    hopstep_pickled::digest(&pickle, &|id| Some(*id));
    for text in [hopstep_pickled::summary(&pickle, 60), hopstep_pickled::arguments(&pickle, 60)] {
        assert!(text.chars().count() <= 60);
    }
});
