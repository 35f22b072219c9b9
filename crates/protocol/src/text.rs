//! Text from other peers, made safe to show.

use std::fmt::Write;

/// Spells out, as Python would, each character that could drive a terminal or reorder text.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for letter in text.chars() {
        let _ = match letter {
            '\n' | '\t' => safe.write_char(letter),
            '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => write!(safe, "\\u{:04x}", letter as u32),
            _ if letter.is_control() => write!(safe, "\\x{:02x}", letter as u32),
            _ => safe.write_char(letter),
        };
    }
    safe
}

/// The same for encoded JSON, whose strings still decode to what they were.
pub fn printable_json(json: &str) -> String {
    let mut safe = String::with_capacity(json.len());
    for letter in json.chars() {
        let _ = match letter {
            '\u{7f}'..='\u{9f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
                write!(safe, "\\u{:04x}", letter as u32)
            }
            _ => safe.write_char(letter),
        };
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_control_code_is_printable() {
        let everything: String = ('\0'..='\u{ffff}').collect();
        assert!(printable(&everything).chars().all(|it| !it.is_control() || "\n\t".contains(it)));
        assert_eq!(printable("é\x1b[2J\r\u{9b}\u{202e}"), r"é\x1b[2J\x0d\x9b\u202e");
    }
}
