//! `revoked.txt`: a copy of the revocations, beside the credentials that they are about. The store can be set back, by a
//! restore or a lost majority, while the credentials stay.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hopstep_net::Credential;

/// Each line has a name and its authority, as new credentials may take the old ones' place.
pub struct RevokedList {
    path: PathBuf,
    line_end: String,
    pub names: BTreeSet<String>,
}

impl RevokedList {
    pub fn beside(file: &Path, any: &Credential) -> Result<Self> {
        let path = file.with_file_name("revoked.txt");
        let text = match fs::read_to_string(&path) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let line_end = format!(" of authority {}", any.authority());
        let names = text.lines().filter_map(|it| Some(it.strip_suffix(&line_end)?.to_owned())).collect();
        Ok(Self { path, line_end, names })
    }

    /// `names` has them even if the file cannot be written.
    pub fn add(&mut self, mut names: Vec<String>) -> Result<()> {
        names.retain(|name| self.names.insert(name.clone()) && !name.contains(char::is_whitespace));
        if names.is_empty() {
            return Ok(());
        }
        self.append(names).with_context(|| {
            format!(
                "cannot write {}, so a restore of an earlier backup may undo a revocation",
                self.path.display()
            )
        })
    }

    /// Several nodes may share the file.
    fn append(&self, names: Vec<String>) -> io::Result<()> {
        let mut file = File::options().read(true).append(true).create(true).open(&self.path)?;
        let text = io::read_to_string(&file)?;
        let mut lines = Vec::from_iter(names.into_iter().map(|name| name + &self.line_end));
        lines.retain(|line| text.lines().all(|it| it != line));
        if !lines.is_empty() {
            let gap = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
            file.write_all(format!("{gap}{}\n", lines.join("\n")).as_bytes())?;
        }
        Ok(())
    }
}
