//! Finds the line that an engineer pointed at in the text that a task runs, which may be another version of the file.

use std::collections::BTreeSet;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

type Digest = [u8; 8];
/// A line's scope and text.
type Words = (Option<Digest>, Digest);

/// So many lines of each tell two files apart.
const MOST_TELLING: usize = 16;

/// A line of the engineer's file, named by its function and its text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    file: Digest,
    line: Line,
    /// How many lines of its function have its text, and which of them it is.
    alike: (u32, u32),
    /// Of all the lines of its function.
    body: Digest,
    /// How many of the last components of the file's path are its module's name.
    pub depth: u32,
    /// The file's real path, and when it was read.
    pub read: Option<(String, SystemTime)>,
    /// The engineer's other files of that name. A task that runs one of those does not run this one.
    namesakes: Vec<Digest>,
    /// For each of those that has the statement too: some lines that only this file has, and some that only that has.
    rivals: Vec<[Vec<Words>; 2]>,
}

/// Where an anchor is in some text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// The text is the engineer's.
    Same,
    /// The text differs, and has the anchor's statement on `line`, which is `shift` lines further down.
    Moved { line: u32, shift: i32 },
    /// The text has the anchor's function, but no line of that is surely the anchor's.
    Changed,
    /// The text has nothing of the anchor's.
    Absent,
    /// The text is that of another of the engineer's files.
    Namesake,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Line {
    number: u32,
    /// Of the names of the functions and classes around it. `None` at a module's top level.
    scope: Option<Digest>,
    text: Digest,
}

/// A Python file's lines of code. It goes by indentation, so the file need not parse.
#[derive(Debug)]
pub struct Outline {
    file: Digest,
    lines: Vec<Line>,
}

fn digest<T: AsRef<[u8]>>(parts: impl IntoIterator<Item = T>) -> Digest {
    let mut hasher = blake3::Hasher::new();
    parts.into_iter().for_each(|part| _ = hasher.update(part.as_ref()).update(b"\n"));
    std::array::from_fn({
        let whole = hasher.finalize();
        move |index| whole.as_bytes()[index]
    })
}

fn defined_name(code: &str) -> Option<&str> {
    let rest = ["def ", "async def ", "class "].iter().find_map(|word| code.strip_prefix(word))?;
    rest.split(['(', '[', ':']).next().map(str::trim)
}

impl Outline {
    pub fn of(text: &str) -> Self {
        let (mut around, mut lines) = (Vec::<(usize, Digest)>::new(), Vec::new());
        for (whole, number) in text.lines().zip(1..) {
            let code = whole.trim();
            if code.is_empty() || code.starts_with('#') {
                continue;
            }
            let indent = whole.len() - whole.trim_start().len();
            // A header's closing bracket can be as far left as its `def`.
            if !code.starts_with([')', ']']) {
                around.truncate(around.partition_point(|(its, _)| *its < indent));
            }
            let scope = around.last().map(|(_, scope)| *scope);
            lines.push(Line { number, scope, text: digest([code]) });
            if let Some(name) = defined_name(code) {
                around.push((indent, digest([&scope.unwrap_or_default()[..], name.as_bytes()])));
            }
        }
        Self { file: digest(text.lines()), lines }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn is_of(&self, text: &str) -> bool {
        self.file == digest(text.lines())
    }

    /// For the first line of code from `number` on.
    pub fn anchor(&self, number: u32, depth: u32, namesakes: &[Outline]) -> Option<Anchor> {
        let line = *self.lines.iter().find(|line| line.number >= number)?;
        let alike = self.alike(&line);
        let index = alike.partition_point(|other| *other < line.number);
        Some(Anchor {
            file: self.file,
            line,
            alike: (alike.len() as u32, index as u32),
            body: self.body(&line),
            depth,
            read: None,
            namesakes: namesakes.iter().map(|other| other.file).collect(),
            rivals: namesakes
                .iter()
                .filter(|other| !other.alike(&line).is_empty())
                .map(|other| [self.lacked_by(other), other.lacked_by(self)])
                .collect(),
        })
    }

    /// A line that its function has several times is known only if that function is unchanged.
    pub fn find(&self, anchor: &Anchor) -> Fit {
        if self.file == anchor.file {
            return Fit::Same;
        }
        if anchor.namesakes.contains(&self.file) {
            return Fit::Namesake;
        }
        let (alike, (count, index)) = (self.alike(&anchor.line), anchor.alike);
        let is_sure = (alike.len(), count) == (1, 1) || self.body(&anchor.line) == anchor.body;
        match alike.get(index as usize).filter(|_| is_sure) {
            Some(&line) => Fit::Moved { line, shift: line.wrapping_sub(anchor.line.number) as i32 },
            None if anchor.line.scope.is_some() && self.beside(&anchor.line).next().is_some() => Fit::Changed,
            None => Fit::Absent,
        }
    }

    /// Whether this is more like another of the engineer's files, which has the statement too, than like the anchor's.
    pub fn is_nearer_a_namesake(&self, anchor: &Anchor) -> bool {
        let words = self.words();
        anchor.rivals.iter().any(|sides| {
            let [(own, not_own), (its, not_its)] = sides.each_ref().map(|lines| {
                let found = lines.iter().filter(|it| words.contains(it)).count();
                (found, lines.len() - found)
            });
            its + not_own > own + not_its
        })
    }

    fn words(&self) -> BTreeSet<Words> {
        self.lines.iter().map(|line| (line.scope, line.text)).collect()
    }

    /// In the order of their digests, so they come from all over the file.
    fn lacked_by(&self, other: &Self) -> Vec<Words> {
        let mut lines = Vec::from_iter(&self.words() - &other.words());
        lines.sort_unstable_by_key(|(_, text)| *text);
        lines.truncate(MOST_TELLING);
        lines
    }

    fn beside(&self, line: &Line) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|other| other.scope == line.scope)
    }

    fn alike(&self, line: &Line) -> Vec<u32> {
        self.beside(line).filter(|other| other.text == line.text).map(|other| other.number).collect()
    }

    fn body(&self, line: &Line) -> Digest {
        digest(self.beside(line).map(|other| other.text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINE: &str = "\
def road(
    km,
):
    # By weight.
    if km < 0:
        return None
    fee = km * 2
    if fee > 9:
        return None
class Sea:
    def road(km):
        fee = km * 2
";

    fn fit(line: u32, theirs: &str) -> Fit {
        let namesakes = [Outline::of("def road():\n    fee = km * 2\n")];
        Outline::of(theirs).find(&Outline::of(MINE).anchor(line, 1, &namesakes).unwrap())
    }

    #[test]
    fn a_line_is_found_by_its_function_and_its_text() {
        let lower = format!("import os\n\n{MINE}");
        for line in [1, 5, 6, 7, 9, 12] {
            assert_eq!(fit(line, MINE.replace('\n', "\r\n").trim_end()), Fit::Same);
            assert_eq!(fit(line, &lower), Fit::Moved { line: line + 2, shift: 2 });
        }
        assert_eq!(fit(4, &lower), Fit::Moved { line: 7, shift: 2 });
        assert_eq!(fit(7, &MINE.replace("(\n    km,\n)", "(km, lane)")), Fit::Moved { line: 5, shift: -2 });
    }

    #[test]
    fn two_files_that_share_the_statement_are_told_apart_after_edits() {
        let file = |rest: &str| Outline::of(&format!("def fee(km):\n    return km * 2\n{rest}"));
        let (road, sea) = (file("TOLL = 1\nAXLES = 2\nNEW = 3"), file("TIDE = 1\nDRAFT = 2\nNEW = 4"));
        let anchor = road.anchor(2, 1, &[sea]).unwrap();
        assert!(!file("TOLL = 1\nAXLES = 2").is_nearer_a_namesake(&anchor));
        assert!(file("TIDE = 1\nDRAFT = 2").is_nearer_a_namesake(&anchor));
    }

    #[test]
    fn no_other_statement_is_taken_for_it() {
        assert_eq!(fit(7, &MINE.replacen("km * 2", "km * 3", 1)), Fit::Changed);
        let swapped = MINE.replace("km < 0", "@").replace("fee > 9", "km < 0").replace('@', "fee > 9");
        assert_eq!(fit(6, &swapped), Fit::Changed);
        assert_eq!(fit(12, &MINE.replace("Sea", "Air")), Fit::Absent);
        assert_eq!(fit(7, "def road():\n    fee = km * 2\n"), Fit::Namesake);
    }
}
