#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| pallas_sim::fuzzing::run_decoders(input));
