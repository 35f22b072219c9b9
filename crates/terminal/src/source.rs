//! Source files, coloured and numbered.

use std::path::Path;

use hopstep_frontend::python::{self, Token};

use crate::screen::{FAINT, KEYWORD, LITERAL, NUMBER, PLAIN, STRONG, Text};

pub struct Source {
    pub text: String,
    lines: Vec<Text>,
}

impl Source {
    pub fn new(text: &str) -> Self {
        let text = python::normalized(text);
        Self { lines: coloured_lines(text.strip_suffix('\n').unwrap_or(&text)), text }
    }

    pub fn last_line(&self) -> u32 {
        self.lines.len() as u32
    }

    /// Line `number`, with pdb's marks: `->` if it is current, `B` if it has a breakpoint.
    pub fn line(&self, number: u32, current: bool, breakpoint: bool) -> Option<Text> {
        let line = self.lines.get(number.checked_sub(1)? as usize)?;
        let marks = format!(" {}{} ", if breakpoint { "B" } else { " " }, if current { "->" } else { "  " });
        Some(Text::new(FAINT, format!("{number:>4}")).and(STRONG, marks).join(line.clone()))
    }
}

fn coloured_lines(code: &str) -> Vec<Text> {
    let (mut lines, mut line) = (Vec::new(), Text::default());
    for (token, span) in python::tokens(code) {
        let style = match token {
            Token::Comment => FAINT,
            Token::Text => LITERAL,
            Token::Number => NUMBER,
            Token::Name if python::is_keyword(&code[span.clone()]) => KEYWORD,
            _ => PLAIN,
        };
        for (index, piece) in code[span].split('\n').enumerate() {
            if index > 0 {
                lines.push(std::mem::take(&mut line));
            }
            line = line.and(style, piece);
        }
    }
    lines.push(line);
    lines
}

/// `FILE:LINE`, relative to the working directory if it is below it.
pub fn position(file: &str, line: u32) -> String {
    let here = std::env::current_dir().ok().filter(|here| here.parent().is_some());
    let relative = here.and_then(|here| Path::new(file).strip_prefix(here).ok());
    format!("{}:{line}", relative.unwrap_or(Path::new(file)).display())
}
