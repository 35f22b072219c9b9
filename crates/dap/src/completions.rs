//! What the debug console offers as the user types.

use std::collections::BTreeSet;

use anyhow::Result;
use hopstep_frontend::printable;
use serde_json::{Value, json};

use crate::arguments::Completions;
use crate::inspect::Inspector;
use crate::stepping::CONSOLE_COMMANDS;
use crate::wire::Request;

const MAX_NAMES: u32 = 1_000;

fn is_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

impl Inspector {
    pub fn completions(&self, request: &Request) -> Result<Value> {
        let Completions { frame_id, text, line, column } = request.arguments()?;
        let line = line.map_or(0, |line| line.saturating_sub(self.sources.editor_line(1)));
        let units = text.split('\n').nth(line as usize).unwrap_or_default().encode_utf16();
        let first = self.sources.first_column() as usize;
        let typed = String::from_utf16_lossy(&Vec::from_iter(units.take(column.saturating_sub(first))));
        let (before, begun) = typed.split_at(typed.trim_end_matches(is_word).len());
        let (kind, names) = match before.strip_suffix('.') {
            _ if before == ":" => {
                let words = CONSOLE_COMMANDS.split([' ', ',']).filter_map(|word| word.strip_prefix(':'));
                ("keyword", Ok(words.map(String::from).collect()))
            }
            // Only a dotted name is looked up, as half a call must not run at a key press.
            Some(head) => match &head[head.trim_end_matches(|it| is_word(it) || it == '.').len()..] {
                "" => ("property", Ok(Vec::new())),
                owner => ("property", self.names(frame_id, Some(owner), begun)),
            },
            None => ("variable", self.names(frame_id, None, begun)),
        };
        let is_offered = |name: &String| {
            name.starts_with(begun)
                && (!begun.is_empty() || !name.starts_with('_'))
                && printable(name) == *name
        };
        let names: BTreeSet<_> = names.into_iter().flatten().filter(is_offered).collect();
        let (start, length) = (before.encode_utf16().count() + first, begun.encode_utf16().count());
        let target = |name| json!({"label": name, "type": kind, "start": start, "length": length});
        Ok(json!({"targets": Vec::from_iter(names.iter().map(target))}))
    }

    /// The attributes of `owner`, or else the frame's variables and globals.
    fn names(&self, frame_id: Option<u32>, owner: Option<&str>, begun: &str) -> Result<Vec<String>> {
        let at = self.frame_or_newest(frame_id)?;
        let all = owner.map_or("globals()".into(), |owner| format!("dir({owner})"));
        let input = self.session.input(&format!("[it for it in {all} if it.startswith('{begun}')]"));
        let listed = self.session.children(at.stop.key, at.frame, input, &[], 0..MAX_NAMES).wait();
        let listed = listed.into_iter().flat_map(|scope| scope.variables);
        let mut names: Vec<_> = listed.map(|it| it.display.trim_matches('\'').to_owned()).collect();
        if owner.is_none() {
            names.extend(
                self.session.locals(at.stop.key, at.frame).wait()?.variables.into_iter().map(|it| it.name),
            );
        }
        Ok(names)
    }
}
