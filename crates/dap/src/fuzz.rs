//! What must hold for any bytes from an editor. The property test below and the fuzz target both call it.

use std::path::Path;
use std::sync::{Arc, mpsc};

use crate::adapter::{Adapter, Input};
use crate::wire::{self, Editor, Incoming};

/// Reads `bytes` as a stream, and each of its lines as one message. An adapter that has launched nothing gets them.
pub fn messages(bytes: &[u8]) {
    let frame = |line: &[u8]| [format!("Content-Length: {}\r\n\r\n", line.len()).as_bytes(), line].concat();
    let framed: Vec<u8> = bytes.split(|byte| *byte == b'\n').flat_map(frame).collect();
    for mut stream in [bytes, &framed] {
        let (sender, inputs) = mpsc::sync_channel(stream.len() + 1);
        while let Ok(incoming @ (Incoming::Request(_) | Incoming::Malformed(..))) = wire::read(&mut stream) {
            // These would run a program, or reach a cluster.
            if !matches!(&incoming, Incoming::Request(it) if ["launch", "attach"].contains(&&*it.command)) {
                sender.send(Input::Editor(Ok(incoming))).unwrap();
            }
        }
        sender.send(Input::Editor(Ok(Incoming::End))).unwrap();
        let editor = Arc::new(Editor::new(std::io::sink()));
        Adapter::new(editor, None, Path::new(""), sender).serve(inputs).unwrap();
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn any_arguments_are_harmless(
        command in "initialize|set(Function|Exception)?Breakpoints|evaluate|stackTrace|next|disconnect",
        values in proptest::array::uniform3(r#"null|true|-1|0|4294967295|1e300|""|":into"|"a\.py:0"|\[\]|\{\}"#),
    ) {
        let [a, b, c] = values;
        let point = format!(r#"{{"line": {a}, "name": {b}, "hitCondition": {c}}}"#);
        let arguments = format!(
            r#"{{"source": {{"path": {b}}}, "breakpoints": [{point}], "linesStartAt1": {c}, "filters": [{a}], "expression": {a}}}"#
        );
        messages(format!(r#"{{"type": "request", "seq": 1, "command": "{command}", "arguments": {arguments}}}"#).as_bytes());
    }
}
