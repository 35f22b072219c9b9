//! Commands from a file or a pipe, however it was saved.

use std::collections::VecDeque;
use std::io::{self, BufRead};

use hopstep_frontend::python::Unfinished;

use crate::command::Command;

/// The longest command, in bytes.
pub const MAX_COMMAND_BYTES: usize = 64 << 10;
const MAX_COMMAND_LINES: usize = 500;

/// Yields each command as soon as it is whole. Blank lines and comments are left out.
pub struct Lines<R> {
    reader: R,
    /// UTF-8, unless a byte order mark says otherwise. `None` after the end of input.
    decoder: Option<encoding_rs::Decoder>,
    partial: String,
    /// The last line ended with `\r`, which a `\n` may still complete.
    after_return: bool,
    whole: VecDeque<String>,
}

impl<R: BufRead> Lines<R> {
    pub fn new(reader: R) -> Self {
        let decoder = Some(encoding_rs::UTF_8.new_decoder());
        Self { reader, decoder, partial: String::new(), after_return: false, whole: VecDeque::new() }
    }

    fn read_more(&mut self, mut decoder: encoding_rs::Decoder) -> io::Result<()> {
        let bytes = self.reader.fill_buf()?;
        let ended = bytes.is_empty();
        self.partial.reserve(decoder.max_utf8_buffer_length(bytes.len()).unwrap_or_default());
        let (_, read, _) = decoder.decode_to_string(bytes, &mut self.partial, ended);
        self.reader.consume(read);

        if !self.partial.is_empty() {
            let was_after_return = std::mem::replace(&mut self.after_return, self.partial.ends_with('\r'));
            if was_after_return && self.partial.starts_with('\n') {
                self.partial.remove(0);
            }
        }
        let text = self.partial.replace("\r\n", "\n");
        let mut lines: Vec<_> = text.split(['\r', '\n']).map(str::to_owned).collect();
        if lines.iter().any(|line| line.len() > MAX_COMMAND_BYTES) {
            return Err(io::Error::other(format!("a command is longer than {MAX_COMMAND_BYTES} bytes")));
        }
        if !ended {
            self.partial = lines.pop().unwrap_or_default();
            self.decoder = Some(decoder);
        }
        self.whole.extend(lines);
        Ok(())
    }

    /// The next line, if it is `wanted`.
    fn line_if(&mut self, wanted: impl FnOnce(&str) -> bool) -> io::Result<Option<String>> {
        while self.whole.is_empty() {
            let Some(decoder) = self.decoder.take() else { return Ok(None) };
            self.read_more(decoder)?;
        }
        Ok(if wanted(&self.whole[0]) { self.whole.pop_front() } else { None })
    }

    fn command(&mut self) -> io::Result<Option<String>> {
        let mut command = String::new();
        while command.is_empty() || command.starts_with('#') {
            let Some(line) = self.line_if(|_| true)? else { return Ok(None) };
            line.trim().clone_into(&mut command);
        }
        for _ in 0..MAX_COMMAND_LINES {
            let Some(lack) = Command::unfinished(&command) else { return Ok(Some(command)) };
            let is_decorated = command.lines().last().is_some_and(|last| last.starts_with('@'));
            let Some(line) = self.line_if(|line| is_decorated || goes_on(lack, line))? else {
                return Ok(Some(command));
            };
            command = format!("{command}\n{line}");
            if command.len() > MAX_COMMAND_BYTES {
                break;
            }
        }
        (self.decoder, self.whole) = (None, VecDeque::new());
        Err(io::Error::other(format!(
            "a command is longer than {MAX_COMMAND_LINES} lines or {MAX_COMMAND_BYTES} bytes"
        )))
    }
}

/// A blank line ends the input, and so does a command: a bracket that was left open must not swallow the rest.
fn goes_on(lack: Unfinished, line: &str) -> bool {
    let is_indented = line.starts_with([' ', '\t']);
    let first_word = line.split([' ', ':']).next().unwrap_or_default();
    match lack {
        Unfinished::Text => true,
        _ if line.trim().is_empty() => false,
        Unfinished::Line => is_indented || !Command::is_named_by(line),
        Unfinished::Block => is_indented || ["else", "elif", "except", "finally"].contains(&first_word),
    }
}

impl<R: BufRead> Iterator for Lines<R> {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        self.command().transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_endless_line_is_refused() {
        let mut lines = Lines::new(BufReader::new(io::repeat(b'x')));
        assert!(lines.next().unwrap().unwrap_err().to_string().contains("longer than"));
        assert!(lines.next().is_none());
    }

    #[test]
    fn python_goes_on_until_it_is_whole_or_a_command_follows() {
        let commands = [
            "for x in xs:\n  f(x)\nelse:\n  g()",
            "x",
            "p (a\n+ b\n)",
            "p (1 +",
            "next",
            "log f (",
            "'''a\n\nnext'''",
        ];
        for (end, chunk) in [("\n", 64), ("\r\n", 1), ("\r\n", 64)] {
            let text = commands.join("\n").replace('\n', end);
            let read: io::Result<Vec<_>> =
                Lines::new(BufReader::with_capacity(chunk, text.as_bytes())).collect();
            assert_eq!(read.unwrap(), commands);
        }
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn any_way_of_saving_gives_the_same_commands(
            commands in prop::collection::vec("[a-zé]{1,5}( [a-z€]{1,5})?", 0..6),
            between in "[ \t]{0,2}(\n|\r\n|\r)(# note\n|\n)?",
            encoding in 0..3,
            chunk in 1usize..9,
        ) {
            let text = commands.join(&between);
            let bytes: Vec<u8> = match encoding {
                0 => text.into(),
                1 => format!("\u{feff}{text}").into(),
                _ => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            };
            let read: io::Result<Vec<_>> = Lines::new(BufReader::with_capacity(chunk, &bytes[..])).collect();
            prop_assert_eq!(read.unwrap(), commands);
        }
    }
}
