//! What must hold for any bytes that are typed or shown. The property test below and the fuzz target both call it.

use hopstep_frontend::{printable, python};

use crate::command::Command;
use crate::lines::Lines;

/// Reads `bytes` as a file of commands, and as Python's source or repr.
pub fn text(bytes: &[u8]) {
    for line in Lines::new(bytes).map_while(Result::ok) {
        assert_eq!(Command::parse(&line).ok(), Command::parse(&format!(" {line}\t")).ok());
    }
    let text = String::from_utf8_lossy(bytes);
    assert!(!printable(&text).contains(|letter: char| letter.is_control() && !"\n\t".contains(letter)));
    for line in 0..3 {
        python::launches(&text, line);
        python::function_names(&text).first().map(|name| python::definition(&text, name, line));
    }
    python::reflow(&text, 8);
    Command::unfinished(&text);
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn any_text_is_harmless(noise in r#"(b |catch | raises|save |until |"""|log |def f|\.remote\(|\.py:| if |[0-9]|[\n\\'"\[\](){},:# é]|\PC){0,30}"#) {
        text(noise.as_bytes());
    }
}
