#![no_main]

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let pickle = [b"\x80\x05", body, b"."].concat();
    hopstep_pickled::digest(&pickle, &|id| Some(*id));
    hopstep_pickled::digest_of_arguments(&pickle, &[1, 0]);
    hopstep_pickled::leaves(&pickle, 0);
    hopstep_pickled::modules(&pickle);
    hopstep_pickled::raised(&pickle);
    for text in [hopstep_pickled::summary(&pickle, 60), hopstep_pickled::arguments(&pickle, 60)] {
        assert!(text.chars().count() <= 60);
    }
});
