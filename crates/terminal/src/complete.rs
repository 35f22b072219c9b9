//! What the Tab key offers.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hopstep_frontend::python::Unfinished;
use hopstep_frontend::{printable, python};
use hopstep_session::{Pending, Session, Stop};
use rustyline::completion::{Completer, FilenameCompleter};
use rustyline::validate::{ValidationContext, ValidationResult, Validator};

use crate::command::Command;
use crate::table::{self, Completes};

/// The longest that a key press waits for the cluster.
const PATIENCE: Duration = Duration::from_millis(500);

/// Where the user stands at one prompt.
pub struct Surroundings {
    pub session: Session,
    /// The stop, and the index of the selected frame.
    pub frame: Option<(Arc<Stop>, usize)>,
}

#[derive(rustyline::Helper, rustyline::Highlighter, rustyline::Hinter)]
pub struct Completion(pub Surroundings);

/// Enter begins another line while the Python is unfinished. On an empty line, it ends the input all the same.
impl Validator for Completion {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        let input = context.input();
        let is_at_empty_line = input.trim_end_matches([' ', '\t']).ends_with('\n');
        Ok(match Command::unfinished(input) {
            Some(lack) if lack == Unfinished::Text || !is_at_empty_line => ValidationResult::Incomplete,
            _ => ValidationResult::Valid(None),
        })
    }
}

impl Completer for Completion {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        cursor: usize,
        _: &rustyline::Context,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let typed = &line[..cursor];
        let wanted = match typed.trim_start().split_once(' ') {
            None => Completes::Commands,
            Some((name, _)) => table::find(name).map_or(Completes::Variables, |entry| entry.completes),
        };
        let in_word = |letter: char| match wanted {
            Completes::Commands | Completes::Variables => letter.is_alphanumeric() || letter == '_',
            _ => letter != ' ',
        };
        let start = typed.trim_end_matches(in_word).len();
        let mut words = self.0.words(wanted, &typed[start..]).unwrap_or_default();
        words.retain(|word| word.starts_with(&typed[start..]) && printable(word) == *word);
        if words.is_empty() && wanted == Completes::Commands {
            words = self.0.variables().unwrap_or_default();
            words.retain(|word| word.starts_with(&typed[start..]) && printable(word) == *word);
        }
        words.sort();
        words.dedup();
        Ok((start, words))
    }
}

fn soon<T>(mut answer: Pending<T>) -> Option<T> {
    answer.poll(PATIENCE)?.ok()
}

impl Surroundings {
    fn words(&self, wanted: Completes, begun: &str) -> Option<Vec<String>> {
        Some(match wanted {
            Completes::Nothing => Vec::new(),
            Completes::Words(words) => words.iter().map(|word| word.to_string()).collect(),
            Completes::Commands => table::entries().map(|entry| entry.names[0].to_owned()).collect(),
            Completes::Variables => self.variables()?,
            Completes::Places => [self.places().unwrap_or_default(), files(begun)?].concat(),
            Completes::Jobs => soon(self.session.jobs())?.iter().map(|job| job.job.to_string()).collect(),
            Completes::Tasks => {
                let paused = self.session.stops().into_iter().map(|stop| stop.task);
                let live = self.frame.as_ref().and_then(|(stop, _)| soon(self.session.tasks(stop.job)));
                paused
                    .chain(live.into_iter().flatten().map(|task| task.task))
                    .map(|task| task.to_string())
                    .collect()
            }
        })
    }

    fn variables(&self) -> Option<Vec<String>> {
        let (stop, frame) = self.frame.as_ref()?;
        Some(soon(self.session.locals(stop.key, *frame))?.variables.into_iter().map(|it| it.name).collect())
    }

    /// The functions of the current file, and the files on the stack.
    fn places(&self) -> Option<Vec<String>> {
        let (stop, frame) = self.frame.as_ref()?;
        let frames = stop.backtrace();
        let mut places =
            python::function_names(&soon(self.session.source(stop.key, &frames.get(*frame)?.file))?);
        let names = frames.iter().filter_map(|frame| Path::new(&frame.file).file_name());
        places.extend(names.map(|name| format!("{}:", name.display())));
        Some(places)
    }
}

/// Python files and folders on this machine.
fn files(begun: &str) -> Option<Vec<String>> {
    let (_, found) = FilenameCompleter::new().complete_path(begun, begun.len()).ok()?;
    let usable = |path: String| match path {
        _ if path.ends_with(".py") => Some(path + ":"),
        _ => (path.ends_with('/') && !path.ends_with("__pycache__/")).then_some(path),
    };
    Some(found.into_iter().filter_map(|pair| usable(pair.replacement)).collect())
}
