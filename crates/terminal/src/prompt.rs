//! Where commands come from: a line editor or a pipe. Either reads on its own thread, so notices never wait.

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::Result;
use rustyline::config::{CompletionType, Config};
use rustyline::error::ReadlineError;
use rustyline::history::DefaultHistory;
use rustyline::{Editor, ExternalPrinter};

use crate::complete::{Completion, Surroundings};
use crate::lines::Lines;

pub const PROMPT: &str = "(hopstep) ";
const MAX_HISTORY: usize = 1_000;

/// A line, or `None` at the end of input.
pub type Read = io::Result<Option<String>>;

pub struct Prompt {
    requests: Sender<Surroundings>,
    /// Shows text above the line that is being edited.
    pub printer: Option<Sender<String>>,
}

impl Prompt {
    pub fn piped(deliver: impl Fn(Read) + Send + 'static) -> Self {
        let (requests, asked) = mpsc::channel();
        thread::spawn(move || {
            let mut lines = Lines::new(io::stdin().lock());
            asked.into_iter().for_each(|_| deliver(lines.next().transpose()));
        });
        Self { requests, printer: None }
    }

    pub fn editing(deliver: impl Fn(Read) + Send + 'static) -> Result<Self> {
        let config = Config::builder().completion_type(CompletionType::List).auto_add_history(true);
        let mut editor: Editor<Completion, DefaultHistory> =
            Editor::with_config(config.max_history_size(MAX_HISTORY)?.build())?;
        // There is none on a dumb terminal, or if the output is redirected.
        let printer = editor.create_external_printer().ok().map(print_from_thread);
        let (requests, asked) = mpsc::channel();
        thread::spawn(move || {
            // History is a convenience: a home folder that cannot be written costs only that.
            let history = history_file();
            let _ = history.as_ref().map(|file| editor.load_history(file));
            for surroundings in asked {
                editor.set_helper(Some(Completion(surroundings)));
                let read = read_line(&mut editor);
                let _ = history.as_ref().map(|file| editor.append_history(file));
                deliver(read);
            }
        });
        Ok(Self { requests, printer })
    }

    /// Asks for one line.
    pub fn ask(&self, surroundings: Surroundings) {
        let _ = self.requests.send(surroundings);
    }
}

fn read_line(editor: &mut Editor<Completion, DefaultHistory>) -> Read {
    loop {
        match editor.readline(PROMPT) {
            Ok(line) => return Ok(Some(line)),
            Err(ReadlineError::Interrupted) => {}
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(io::Error::other(error)),
        }
    }
}

/// The editor's printer blocks if the line is entered just then, until the next prompt.
fn print_from_thread(mut printer: impl ExternalPrinter + Send + 'static) -> Sender<String> {
    let (sender, texts) = mpsc::channel::<String>();
    thread::spawn(move || {
        while let Ok(first) = texts.recv() {
            let _ = printer.print(texts.try_iter().fold(first, |all, text| all + &text));
        }
    });
    sender
}

fn history_file() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|folder| !folder.is_empty()).map(PathBuf::from);
    let folder = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("hopstep");
    std::fs::create_dir_all(&folder).ok()?;
    Some(folder.join("history"))
}
