//! Commands from a file or a pipe, however it was saved.

use std::collections::VecDeque;
use std::io::{self, BufRead};

/// The longest command, in bytes.
pub const MAX_COMMAND_BYTES: usize = 64 << 10;

/// Yields each command as soon as its line is whole. Blank lines and comments are left out.
pub struct Lines<R> {
    reader: R,
    /// UTF-8, unless a byte order mark says otherwise. `None` after the end of input.
    decoder: Option<encoding_rs::Decoder>,
    partial: String,
    whole: VecDeque<String>,
}

impl<R: BufRead> Lines<R> {
    pub fn new(reader: R) -> Self {
        let decoder = Some(encoding_rs::UTF_8.new_decoder());
        Self { reader, decoder, partial: String::new(), whole: VecDeque::new() }
    }

    fn read_more(&mut self, mut decoder: encoding_rs::Decoder) -> io::Result<()> {
        let bytes = self.reader.fill_buf()?;
        let ended = bytes.is_empty();
        self.partial.reserve(decoder.max_utf8_buffer_length(bytes.len()).unwrap_or_default());
        let (_, read, _) = decoder.decode_to_string(bytes, &mut self.partial, ended);
        self.reader.consume(read);

        let mut lines: Vec<_> = self.partial.split(['\r', '\n']).map(str::to_owned).collect();
        if lines.iter().any(|line| line.len() > MAX_COMMAND_BYTES) {
            return Err(io::Error::other(format!("a command is longer than {MAX_COMMAND_BYTES} bytes")));
        }
        if !ended {
            self.partial = lines.pop().unwrap_or_default();
            self.decoder = Some(decoder);
        }
        let commands = lines.iter().map(|line| line.trim()).filter(|line| !line.is_empty());
        self.whole.extend(commands.filter(|line| !line.starts_with('#')).map(str::to_owned));
        Ok(())
    }
}

impl<R: BufRead> Iterator for Lines<R> {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.whole.is_empty() {
            let decoder = self.decoder.take()?;
            if let Err(error) = self.read_more(decoder) {
                return Some(Err(error));
            }
        }
        self.whole.pop_front().map(Ok)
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
